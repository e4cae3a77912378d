# A stale or empty lighthouse vouched for a restored database

**Found by** a model, in [a review of the fleet](../fleet-review.md), which has the options.

**How it showed.** A restored authority took joins while the only lighthouse with the later leases and revocations was off.

**Cause.** A change waited for one ledger, and a start read one. Those need not be the same.

**Fix.** A database that is known to be old waits for every ledger, and an empty one proves nothing.

**Left over.** A snapshot of the authority's disk looks like a plain restart, so one lighthouse that is older still can vouch for it.

**Test.** `TestAStaleOrEmptyLighthouseDoesNotVouchForABackup`.
