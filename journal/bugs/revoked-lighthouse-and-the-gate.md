# A revoked lighthouse kept the fleet shut, or opened it

**Found by** a tester, a model, that was given [the gate](../starting-gate.md) to break: `v1-revoked-lighthouse-keeps-fleet-shut` and `v1-revoked-lighthouse-confirms-again`. No release has the first.

**How it showed.** After a power cut with no authority, every host waited for a lighthouse that had been revoked. And once the authority stopped, a revoked lighthouse confirmed its old policy to a starting server.

**Cause.** The rules go on naming a revoked lighthouse, and a host required all that they name. A lighthouse knew itself refused only by its last error, which "connection refused" then replaced.

**Fix.** The policy names the lighthouses that are revoked, in a field that 0.2.0 ignores. A refusal holds until the authority accepts the host again.

**Rejected.** A host could look the address up among the policy's expulsions. But a replacement may have that address, and must be waited for.

**Tests.** `TestNoHostWaitsForARevokedLighthouse`, `TestThePolicyNamesARevokedLighthouse` and `TestARefusedHostIsShutOutUntilTheAuthorityAcceptsIt`. Both scripts pass.
