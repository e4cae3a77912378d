# A backup from before a new CA refused the lighthouse that had everything

**Found by** a tester, which is a model. Script: `ledger-old-backup-refuses-the-lighthouse`.

**How it showed.** The surviving lighthouse was told to join afresh. With `--trust-database` the retired CA then signed, and running hosts lost their addresses.

**Cause.** The old database judged the caller before it took what the caller had. Likewise a policy that was handed back blocked the backup's certificate of a lighthouse that had lost a group since, so that one was neither heard nor waited for.

**Fix.** Whoever shows a signed header is first asked for its ledger and policy, which need no trust. Until a ledger vouches, no refusal is final. An old database also waits for a lighthouse that it knows only by its address.

**Tried or considered.** Opening `/v1/restore` to all would let any stranger send 16 MiB a request. Only those that were asked may.

**Test.** `TestALighthouseThatABackupDoesNotKnowHandsBackItsLedger`, `TestALighthouseThatHasLostAGroupSinceTheBackupIsWaitedFor`.
