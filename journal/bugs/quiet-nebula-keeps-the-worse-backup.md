# Open: a tunnel with a Nebula that sends no recv_error stays on the worse backup

**Found by** the `wlinks3` tester, a model: `wlinks3-quiet-nebula-keeps-last-resort`. Promises H2, H3.

**How it shows.** Two of three links die, and the second mends. The third, a marked backup, still carries everything 35 s later.

**Cause.** Such a peer answers no probe, so each attempt at the first link is a test. After a failed test `failBack` backs off, and never reaches the pool or the better backups.

**Left to try.** No fix has been attempted. Let the target take turns after the back-off too. Without probes, nothing would then keep the tunnel off [a lossy backup](lossy-backup-is-taken-again.md), so that needs a hold-down.

**Test.** `TestABetterBackupIsTakenThoughNoProbeIsAnswered` (package compat) is an expected failure.
