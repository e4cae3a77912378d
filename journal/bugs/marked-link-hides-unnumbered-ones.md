# A marked link with the best metric hid the unnumbered ones

**Found by** the `wlinks3` tester, a model: `wlinks3-marked-link-hides-unnumbered-backup`. Promises H2, H3.

**How it showed.** The second of three unnumbered links was in `lanes.links.backup`. When the first one's route went, or IPv6 passed over its router, the tunnel left the third for the second. If that died, all was lost, though the third worked.
With the second in `lanes.links.never`, all was dropped at once.

**Cause.** In `uplink.findEgress`, the kernel's choice lent its source to other links only if it cost less than `metricCost`. A marked link costs more.
The same mistake hid an unnumbered backup that the kernel had chosen, if the source belonged to another link.

**Fix.** Whatever is chosen lends its source. Where all the route's links are marked, the cheapest borrower stands in, as it did for a link with no carrier, and a marked backup comes last.
`metric` still keeps borrowers from going around a VPN, a longer prefix or a rule. The script loses nothing after its first failover, with either kind of peer.

Two cases keep the kernel's choice first. A backup's own address would be answered by the backup anyway. A route that is held out of the overlay by a port rule or a mark has only one link.

**Failed attempts.** Holding a live path to the stand-in at once lost 0.24 s when a link was marked while the other was dead. It now stays until that is proved.
That in turn let a path follow IPv6 back to a dead router, for 0.2 to 0.4 s each time, so there it is still held at once. A link whose router IPv6 passes over costs as much as a marked one.

**A regression, mended.** The `vlinks4` tester, a model, showed that lanes which had left a dead stand-in went back to it at a reload of the marks, and lost 0.2 s (`vlinks4-reload-returns-to-dead-stand-in`).
`obeyRoutes` sent the base to the primary path, which was still held to the stand-in. It now leaves a path on a backup alone, as `Held` does, and otherwise prefers the kernel's choice if that costs no more.
`TestAReloadOfMarksKeepsATunnelOffADeadStandIn` (e2e) failed before.

**Cost of that.** Lanes on pool ports follow the kernel onto a dead `backup` link whose route becomes the best, and stay until they fail over.
The `wlinks4` tester, a model, counted 64 to 68 packets lost against 40 to 43, and at a round trip of 200 ms 174 to 232 against 81 to 173 (`wlinks4-lanes-follow-onto-a-dead-backup`). At 4da4872 it was 998. The cause is from reading the code.

**Tests.** In package nic: `TestAMarkedLinkHidesNoUnnumberedOne`, of whose 12 cases six failed before and six guard what must stay shut, `TestALinkWhoseIPv6RouterIsDeadDoesNotStandInForAMarkedOne` and `TestAPathLeavesAMarkedLinkUnprovedOnlyIfItMust`.
