# A stale ledger vouched for a snapshot, and starting hosts were confirmed

**Found by** a tester, a model, at e63b8897. Script: `t-ops-stale-ledger-vouches-for-a-snapshot`.

**How it showed.** West was off during a revocation, which south stored. The first machine went back to a snapshot while south was down and west was back. Hosts that started admitted the revoked host.

**Cause.** One whole ledger let the authority tell hosts that their policy was the newest. But one ledger also confirms a change, and the two need not be the same.

**Fix.** It tells them so only once every ledger that can confirm a change has answered. It publishes as before.

**Cost.** After an authority's restart with such a lighthouse dead, only a lighthouse that has stayed up confirms a host that starts. After a power cut of the whole fleet none has, so it stays shut until the dead one returns, or is revoked or waived.
That was so already with one lighthouse beside the authority and one elsewhere.

**Considered.** A copied ledger beside the database would give this script's snapshot away, but not one of the disk itself. That cannot be told from a power cut at the same moment.
Having `revoke` wait for every lighthouse would spare the fleet, but it would only say that the revocation can be lost.

**Test.** `TestOneLedgerOfTwoConfirmsNoHostsPolicy`.
