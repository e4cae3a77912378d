# A restore forgot running ephemeral hosts

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-restore-forgets-running-spot-hosts`.

**How it showed.** After an outage longer than its certificate, a restore dropped a running host, and gave its address away.

**Cause.** Each ledger dropped lapsed rows by its own clock, so it could not say whether such a host had been revoked, or its address leased again. An old database therefore dropped them all.

**Fix.** The authority notes up to when it has dropped rows, in a row that the ledgers keep. They drop no later one. After a restore, only the rows up to that time go at once, and the others get the usual minute.
The time is sent with a last page alone, or a ledger could drop a revoked host before it had the note.

**Tried or considered.** [A plain grace](outage-forgets-running-spot-hosts.md) revived a revoked host. Keeping lapsed rows for a week would do too, but every start hands the whole ledger back, and spot hosts come by the thousand.

**Limit.** Every lapsed host is [still dropped](lost-ledger-forgets-running-spot-hosts.md) after `--trust-database`, as nothing then says what was revoked.

**Tests.** `TestARestoreForgetsNoEphemeralHostThatLapsedInTheOutage`, `TestARestoreLeavesASpotHostTheTimeToRenew` and `TestALedgerDropsOnlyWhatTheAuthorityHasForgotten`.
