# A worse backup carried everything while a better one worked

**Found by** the `vlinks3` tester, a model: `vlinks3-worst-backup-is-taken`, `vlinks3-unplugged-host-has-one-backup` and `vlinks3-nebula-takes-last-resort`. Promises H2, H3.

**How it showed.** The first of three links died, and all traffic stayed on the third, even if that was in `lanes.links.backup`. With the first unplugged and the second dead, an unnumbered third was never tried.
Release b7a7fb0 has the case of a Nebula and numbered links. The others came with [unnumbered backups](next-hops-are-left-to-the-kernel.md).

**Cause.** Every unnumbered backup had the cost of the first, and only one stood in for a link with no carrier. A search takes whichever backup answers first, and the way back tried only the best next hop, or with Nebula only the first link.

**Fix.** Backups rank by metric, with or without an address, and all stand in for an unplugged link. A tunnel on a backup also tries each better one, by the listen ports. The search is as fast as before, so the worse backup may carry for a few seconds.

**Wrong guess.** A Nebula still stayed between two unnumbered backups. Its reply does not show which hop the test took, and was credited to the dead one.

**Tests.** `TestBackupsRankByMetricWithOrWithoutAnAddress` (package nic) and `TestTheBetterOfTwoBackupsIsTakenOnceItWorks` (e2e). Both failed before.
