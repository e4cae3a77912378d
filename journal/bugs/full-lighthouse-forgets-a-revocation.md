# A lighthouse with a full disk confirmed a revocation that it then forgot

**Found by** a tester, a model, at e63b8897. Script: `t-ops-full-lighthouse-confirms-a-revocation-it-forgets`.

**How it showed.** `revoke` exited 0. After a power cut that the authority did not return from, the only lighthouse confirmed its old policy, and it and a host that had been off admitted the revoked host.

**Cause.** A change counted once a ledger had it. SQLite reuses its log, so the ledger took rows while the policy's file could not be replaced. The ledger is sealed, and a fleet with no authority starts from the policies.

**Fix.** A command that publishes also waits until a lighthouse reports that policy as stored, and exits 1 otherwise.

**Considered.** A lighthouse could take no rows while its policy is not on disk. But rows can come before the policy that follows from them is signed, and 0.2.0's lighthouses would not do so.

The first fix missed `cert sign` and `rotate-ca` (`v-fleet-cert-sign-demotion-is-forgotten`, by a tester, a model).
The second let `cert sign` for a next key succeed when run again, as nothing was left to take away (`v-last-second-cert-sign-is-not-confirmed`, likewise). It now waits for any machine that has joined.

**Tests.** `TestARevocationIsNotSafeInALedgerAlone`, `TestADemotionByTheNextKeyIsConfirmedWhenItIsRunAgain` and `TestADemotionOrANewCAIsNotSafeInALedgerAlone`.
