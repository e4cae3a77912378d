# `--trust-database` dropped a CA that had been added since the backup

**Found by** reading, after a tester, a model, had shown `t-fleet-restore-drops-a-trusted-ca`.

**How it showed.** Another site was cut off after the restore, though every running host's policy had its CA. With a stale ledger it was cut off until the last lighthouse had answered.

**Cause.** Of a policy's other CAs only the drops were merged.

**Fix.** Additions are merged as drops are, from ledgers and policies: for each CA the later one holds. One that was only in the directory as a database was filled has no time, and outranks nothing.

**Test.** `TestTrustDatabaseKeepsACAThatAHostKnowsOf`.
