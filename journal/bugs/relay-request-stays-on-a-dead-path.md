# A new relayed flow waited up to 5 s if an idle hop's path was dead

**Found by** the `record3` tester, a model: `record3-relay-request-stays-on-dead-path`. Promises B4, C6, D5. b7a7fb0 has it too.

**How it showed.** With one path of eight dead between an idle host and its relay, a first contact took 4.7 s and lost 238 datagrams.

**Cause,** which the tester found. Nothing awaited a relay request, so each repeat took the same path until the tunnel's periodic check.

**Fix** (`awaitAnswer` in `mesh/liveness.go`). If a hop is silent for 250 ms and a round trip after a request, its path is checked, as a silent lighthouse's is.
The script takes 0.7 s for either hop, and 0.5 s with a Nebula relay, and loses nothing.

**Cost.** A relay does not answer for an absent host, so calls to one check an idle hop up to once a second.

**Test.** `TestRelayRequestLeavesTheDeadPathOfAnIdleHop`, in `internal/sim`, failed on every seed before, for each hop.
