# Gossip stopped after an authority had gone back to 0.2.0

**Found by** a tester, a model. Script: `t-ops-authority-rollback-stops-gossip`.

**How it showed.** After a revocation the authority went back to 0.2.0 and its backup, and later forward again. A host that could not reach it refused every later policy, so a closed port stayed open.

**Cause.** 0.2.0 rewrites the revoked host's row without its expulsion, in the ledgers too. The host [took that for a lost revocation](higher-serial-drops-a-revocation.md).

**Fix** (`agent/backward.go`). A policy that still revokes the key has not lost the revocation.

**Not chosen.** Adopting any such policy, and keeping the older beside it to hand back. A lighthouse would then confirm starting hosts with a policy that lacks a revocation.

**Limits.** 0.2.0's own policies name no keys, so such a host waits until the authority is upgraded again. As for any of 0.2.0's revocations, only another `fleet revoke` covers certificates that are not on record.

**Test.** `TestAPolicyThatStillRevokesAKeyNeedNotExpelItsMachine`.
