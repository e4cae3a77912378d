# Over IPv6, a tunnel with Nebula kept returning to a dead next hop

**Found by** the `core4` tester, a model: `core4-ipv6-hop-without-carrier-is-taken-again`. Promises N5, H3.

**How it showed.** A host had an address on `lo` and a route with two next hops. While one was dead, the tunnel lost 0.3 s every 15 s.

**Cause.** Linux skips a hop whose neighbour has failed, so the path that is left to the kernel passed its probes, and the tunnel went back to it. The kernel then forgot the neighbour, and took that hop again.
[The same fault](better-route-by-a-dead-link.md) had been mended only for routes of different metrics.

**Fix.** Once such a path has fallen silent, the tunnel returns to the listen port held to one hop: that in use, or else the first. The script loses nothing after its failover, with either hash policy, and with or without a carrier.

**Cost.** The path stays held, as lanes do, so [withdrawing that hop](withdrawn-hop-loses.md) later loses 0.2 s.

**A regression, mended.** The `vlinks4` tester, a model, showed that from a backup, a Nebula that answers no probes was tried only by the first hop, and never by one that had mended (`vlinks4-ipv6-return-is-held-to-the-wrong-hop`).
The hops now take turns, so after a long outage each dead one can add 30 s. `TestEachHeldHopIsTriedFromABackupThoughNoProbeIsAnswered` failed before.

**Test.** `TestOnlyIPv4ReturnsToTheKernelsChoiceOfANextHop` (package compat). It failed before. Only the script shows the kernel's part.
