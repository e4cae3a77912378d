# Commands succeeded when their wait for a ledger ended

**Found by** a tester, which is a model. Script: `ledger-restore-brings-back-a-retired-ca`. `revoke`, `token withdraw` and renewals were found by reading.

**How it showed.** With the lighthouse off, `rotate-ca`, `revoke` and `token withdraw` exited 0, and a restore undid them. A renewal that no ledger had would escape a later revocation.

**Cause.** The wait returned nil at its timeout, and with no lighthouse connected there was no wait. A page of the ledger also counted though one of its rows had moved to the next.

**Fix.** Every writer passes `CheckConfirmed`, and only a last page counts. What takes a right away is done at once and exits 1. A certificate is held back until its row is confirmed. The rules cannot drop the lighthouse with the only copy.

**Tried or considered.** Treating `groups` as a revocation would block a host's certificate and withhold the next. So a grant changes nothing while no lighthouse is online to store it.

**Cost.** Renewals wait for a lighthouse.

**Test.** `TestNoCommandSucceedsWithoutALedger`, `TestARenewalIsGivenOutOnceALedgerHasIt`, `TestALighthouseWithTheOnlyCopyStaysInTheRules`.
