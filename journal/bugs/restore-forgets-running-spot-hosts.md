# A restore forgets running ephemeral hosts

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-restore-forgets-running-spot-hosts`.

**How it showed.** After an outage longer than its certificate, a restore dropped a running host, and gave its address away.

**Cause.** `EndRound` and `Merge` drop lapsed rows with no `dropGrace`.

**Open.** No fix was tried, for lack of time. A plain grace is unsafe: the ledgers cannot say whether such a host was revoked, or its address leased again.

**Test.** `TestARestoreLeavesASpotHostTheTimeToRenew`, an expected failure.
