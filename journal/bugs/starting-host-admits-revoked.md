# A starting host admitted revoked peers by its old policy

**Found by** models: one that read the manual, and the `policy` tester. Scripts: `known-start-admits-revoked` and `policy-stale-lighthouse-confirms`.

**How it showed.** A server was off during a revocation, and started with its link to the authority down. After 10 s it admitted the revoked host. If its site's lighthouse had been off too, the server also said `confirmed`.

**Cause.** The gate opened on a timer. And an announce told only whether its sender was in its first 10 s, so a lighthouse that had given up passed for a confirmed one.

**Fix.** The gate stays shut until the policy is confirmed, and only a confirmed lighthouse confirms. [The design](../starting-gate.md) has the options.

**Cost.** A site that restarts without the authority needs every lighthouse, or `fleet.admit_unconfirmed`.

**Tests.** `freshness_test.go` in `internal/fleet/gossip`. On real daemons, `TestAHostThatNobodyAnswersAdmitsNoPeerAndSaysSo` and `TestAFleetReturnsFromAPowerCutWithoutItsAuthority`.
Three older tests required the gate to open on the timer. Their successors require that only under the key, or of a host that was confirmed before.
