# A new relayed flow waited up to 6 s if an idle hop's path was dead

**Found by** the `record3` tester, a model: `record3-relay-request-stays-on-dead-path`. Promises B4, C6, D5. b7a7fb0 has it too.

**How it showed.** With one path of eight dead between an idle host and its relay, a first contact took 4.7 s and lost 238 datagrams.

**Cause,** which the tester found. Nothing awaited a relay request, so each repeat took the same path until the tunnel's periodic check.

**Fix** (`awaitAnswer` in `mesh/liveness.go`). If a hop to a Laneway is silent for 250 ms and a round trip after a request, its path is checked, as a silent lighthouse's is.
The script takes 0.7 s for either hop, and loses nothing.

**Cost.** A relay does not answer for an absent host, so calls to one check an idle hop up to once a second.

**Test.** `TestRelayRequestLeavesTheDeadPathOfAnIdleHop`, in `internal/sim`, failed on every seed before, for each hop.

**A regression: a dozen new callers overflowed a Nebula relay that paused for 2 s.** The `wnat3` tester, a model, found it (`wnat3-crowd-at-paused-relay`). Promise C8.
At first hops to a Nebula were checked too, so every caller searched. The relay's socket dropped about 90 datagrams, and a stream between two Nebulas lost 9.
That is worse than the stall, so the check is undone toward Nebula, and the script loses nothing. `TestCallersLeaveRoomInASilentNebulaRelaysSocket` counted 324 datagrams before, and counts 108. The socket holds about 256.

That undid too much, as the `clients4` tester, a model, showed (`clients4-our-relay-stays-on-dead-path-to-nebula`): our relay's hop to a Nebula host stalled too, and lost up to 5.6 s.
Only the relay searches there, however many call, so that hop is checked again. The script takes 0.6 s, and the first test has the case.

**Tried,** in the simulation: a later check toward Nebula. Both delays end the stall within 3 s, but only move the overflow. With 1.25 s, a silence of 2 s draws 276 datagrams. With 2 s, one of 2.8 s draws 312, in place of 108.

**Fix toward a Nebula relay.** Silence cannot tell a paused relay from a dead path, and an answer elsewhere can. Each unanswered request is followed by one probe from a pool port, which draws a recv_error and moves nothing.
Only that answer starts the search. A paused relay is sent one more datagram for each request, at most. One that sends no recv_errors is as slow as before.

The first test's case `to a Nebula` was an expected failure. It and the test of the socket pass 30 seeds.
