# An old policy put expired entries back for good

**Found by** a tester, which is a model. Script: `ledger-restore-blocks-for-ever`.

**How it showed.** After a restore, a returning host brought back entries that had left the blocklist.

**Cause.** A fingerprint does not say when its certificate ends.

**Fix.** A policy says when each entry lapses, and the database keeps that for those whose certificates it lacks.

**Tried or considered.** Skipping policies with a lower serial would lose revocations, as a restored database reuses serials.

**Cost.** 5 bytes for each entry. Those from a policy of 0.2.0 still stay.

**Test.** `TestEntriesThatAHostHandsBackStillLapse`.
