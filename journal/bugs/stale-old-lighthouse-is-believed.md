# A stale lighthouse on 0.2.0 confirmed its policy

**Found by** a developer, a model, by reading, while building [the gate](../starting-gate.md).

**How it showed.** A site misses a revocation, and restarts with no link. After 10 s its 0.2.0 lighthouse says that it has started, and newer hosts took that as confirmation.

**Cause.** Both meanings have the value 0 in the announce, as 0.2.0 reads any other as "starting".

**Fix.** An announce ends with one more byte, which 0.2.0 ignores. Without it, the sender's policy is compared, and its claim does not count.

**Cost.** With no authority and only 0.2.0 lighthouses, a host that starts needs 10 s, and an answer from all of them. `fleet.admit_unconfirmed` must then be set on the host, as 0.2.0 lacks the key.

**Tests.** `TestALighthouseOfTheFirstReleaseIsComparedButNotBelieved`. `TestAFleetReturnsFromAPowerCutWithoutItsAuthority` has a real 0.2.0.
