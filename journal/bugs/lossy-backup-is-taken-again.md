# A tunnel left a sound backup for a better one that was lossy

**Found by** the `wlinks3` tester, a model: `wlinks3-lossy-backup-is-taken-again`. It came with [the move to better backups](worse-backup-is-kept.md), and was in no release.

**How it showed.** With the first link dead and the second losing 8%, a tunnel with Nebula went back to the second again and again, and lost up to 420 of 9,000 packets. On unnumbered links, lanes moved to one that lost 4%, and stayed.

**Cause.** A better backup had to answer only 24 probes in a row, or 13 between Laneways. It is tried without end, so a lossy one soon did.

**Fix.** It must answer 111. Both forms of the script then lose nothing in 45 s.

**Cost.** A tunnel with Nebula took 111 round trips to reach a better backup, until [that was mended](backups-proof-delays-the-return.md). Lanes keep probing a lossy one, within the probe budget.

**Failed attempts.** With the probes still 50 ms apart, a Nebula took over 4 s longer to reach a sound backup. They now follow more closely.
The longer proof also gave another lane time to take the path on trial, after which the base never moved. `TestTheBetterOfTwoBackupsIsTakenOnceItWorks` failed 6 runs of 23, and 1 of 18 before the change. That path is now kept for the base.

**Not tried.** Holding down a backup that was left for loss. A link that loses 4% still passes one run in 100, and probes do not show one that loses only under load.

**Tests.** `TestABetterBackupIsTakenOnlyOnceItsLossEnds` (package compat) and `TestALossyBackupDrawsNoLanesFromASoundOne` (e2e). Both failed before.
