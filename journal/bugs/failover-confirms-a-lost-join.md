# A later history confirmed a join that a failover had lost

**Found by** a tester, which is a model. Script: `ledger-failover-confirms-a-lost-join`.

**How it showed.** 5 to 12 joins exited 0, were not on record, and had their addresses given again.

**Cause.** The wait compared numbers, which follow the clock, so any change to the new primary was high enough.

**Fix.** How far a ledger has got is kept in the database, and the transaction that confirms a change checks that the database has been through it. While the clock is behind the numbers they grow by a random step, as two histories would otherwise count alike.

**Test.** `TestALaterHistoryConfirmsNoJoinThatWasRolledBack`, `TestTwoHistoriesShareNoNumberWhileTheClockIsBehind`.
