# Open: a marked link with the best metric hides the unnumbered ones

**Found by** the `wlinks3` tester, a model: `wlinks3-marked-link-hides-unnumbered-backup`. Promises H2, H3.

**How it shows.** The second of three unnumbered links is in `lanes.links.backup`. When the first one's route goes, or IPv6 passes over its router, the tunnel leaves the third for the second. If that dies, all is lost, though the third works.
With the second in `lanes.links.never`, all is dropped at once. Numbered links are not affected.

**Cause.** In `uplink.findEgress`, the kernel's choice lends its source to other links only if it costs less than `metricCost`. A marked link costs more.

**Left to try.** No fix has been attempted. Treat a marked link like one with no carrier: take `byBorrowers` if that is cheaper, with a backup that the kernel chose among its backups, and lend even if all are marked.
The same condition must still keep datagrams from going round a VPN.

**Test.** `TestAMarkedLinkHidesNoUnnumberedOne` (package nic) is an expected failure.
