# A stale or empty lighthouse vouched for a restored database

**Found by** a model, in [a review of the fleet](../checks/fleet-review.md), which has the options.

**How it showed.** A restored authority took joins while the only lighthouse with the later leases and revocations was off.

**Cause.** A change waited for one ledger, and a start read one. Those need not be the same.

**Fix.** A database that is known to be old waits for every ledger, and an empty one proves nothing.

That was not enough. A snapshot of the authority's disk looks like a plain restart, so one lighthouse that was older still could vouch for it.
Now every start begins a [round](../fleet-rounds.md), and grants wait for all the ledgers. Revocations go on meanwhile.

**Cost.** After a restart, one dead lighthouse stops joins and renewals until it is revoked or waived.

**Test.** `TestAStaleOrEmptyLighthouseDoesNotVouchForABackup`, `TestAStaleLighthouseDoesNotVouchForASnapshot`, `TestARevocationDoesNotWaitForADeadLighthouse`.
