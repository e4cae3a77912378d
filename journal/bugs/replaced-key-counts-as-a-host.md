# A key that a machine had replaced counted as another host

**Found by** a tester, a model. Script: `admin-rekeyed-host-is-reported-twice`, `ledger-restore-waits-for-a-replaced-key`.

**How it showed.** `fleet status` listed the old key as expired and not joined, for ever. After a lighthouse had been reinstalled, every restore waited for its old key.

**Cause.** Status, the tallies of `revoke` and `rotate-ca`, and `Tx.Lighthouses` all went by keys.

**Fix.** They take one key for each machine: the one that is online, or else the last to get a certificate. A lighthouse's new key counts only once it has stored the ledger.

**Tried or considered.** Leaving out only expired keys, as the tester proposed, would have left a valid one to stop `rotate-ca`. Once `cert sign` waited for a ledger, the script failed again: the lighthouse that it had just stopped still counted as online, and so was waited for. The command now waits to see which it is.

**Test.** `TestAMachineWithSeveralKeysIsOneHost`, `TestARestoreDoesNotWaitForALighthousesEarlierKey`.
