# Open: a tunnel with a Nebula that sends no recv_error stays on the worse backup

> **Open: the wrong path or link is used.** With a Nebula that sends no `recv_error`, a tunnel stays on a worse backup.

**Found by** the `wlinks3` tester, a model: `wlinks3-quiet-nebula-keeps-last-resort`. Promises H2, H3.

**How it shows.** Two of three links die, and the second mends. The third, a marked backup, still carries everything 35 s later.

**Cause.** Such a peer answers no probe, so each attempt at the first link is a test. After a failed test `failBack` backs off, and never reaches the pool or the better backups.

**Failed attempt.** Letting the first link and the better backups take turns after the back-off. The test below then passed. But in that package's rig the slowest of 40 returns to the first link took 63 s, against 31 s.
And one answered test moved the tunnel from a sound backup to one that lost 10%, where it spent 252 of 300 s. That loses data, which the bug does not, so it was undone.

**Left to try.** A proof of a link that needs no recv_error and does not make the peer roam. None is known.

**Test.** `TestABetterBackupIsTakenThoughNoProbeIsAnswered` (package compat) is an expected failure.

**An idea, not built.** By reading, Nebula answers a repeated message 1 with its stored message 2, to where the copy came from, and does not roam. That is such a proof, but each costs it a key exchange, it exists only if we called, and a run needs over 100.
It would also serve [a lossy link](lossy-link-is-not-left.md). Neither page's dropped cure was restored: one loses data, and the other uses a backup link for no gain.
