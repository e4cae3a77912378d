# A tunnel that was made by an unnumbered backup stayed there

**Found by** the `vnat` tester, a model: `vnat-stays-on-backup-hop`, with `--sound --back`, `--first`, `--restart` or `--upgrade`. Promises H2, H3.

**How it showed.** Two Laneways kept all their traffic on [such a next hop](next-hops-are-left-to-the-kernel.md) for the 40 s that were watched, though the better one worked. Nothing was lost. With a Nebula the tunnel returns.

**Cause.** The way back for a datagram that came by the backup is left to the kernel's hash. The pair itself then has the backup's cost, and no path seems cheaper.

**Failed attempt.** Answering by the best hop, so that only failover takes the backup. All four cases then returned within 5 s. But a tunnel that is made while that hop is dead began on it.
A restart of the peer lost 115 to 273 packets in place of 26 to 35. That of a Nebula lost 219 in place of 43, and the script counted 5 as badly delivered. That is worse than the bug, so it was undone.

**Fix.** The answer is still left to the kernel, but such a path costs more than its pair, as one that is held to the backup does. The pair's other paths take the best hop, and the base moves to one once it is proved.
Ten variants of the script all returned within 5 s. A restart of the peer lost 28 or 29 packets, against 26 to 29 before, in three runs each.

**Tests.** `TestATunnelThatIsMadeByAnUnnumberedBackupLeavesIt` (e2e) failed before. `TestSomePathTakesAnUnnumberedBackup` (package nic) has the costs.
