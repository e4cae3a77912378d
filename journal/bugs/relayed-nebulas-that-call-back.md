# Two relayed Nebulas whose handshakes crossed could lose their tunnel

**Found by** a failure of `TestIdleRelayedPairOutlivesTheRelaysNewTunnels`, after which `punchy.respond` was turned off for its Nebulas. See [the audit](../checks/test-audit.md#weaker-and-left-so).

**Cause**, by 1.11.1's debug log. With `punchy.respond` both ends call. If the handshakes cross, each sends on the tunnel that it began. At its check the lower address takes up any spare on which it has heard something.
It has heard both, so it changes twice, and ends where it began. If the pair is then idle, each drops the other's tunnel about 21 s after the call, and sends no recv_error through a relay.
The relay's renewal plays no part, and it happens behind a Nebula relay too.

**Tried.** The relay dropped a Nebula's message 1 for up to a second while the opposite one was unanswered. The bug then showed in 0 runs of 4, against 4 of 4.
But a 1.6.1 with the higher address ignores a call while its own is pending. Two that called each other at once lost a second of traffic in 3 runs of 4, and none without it. So it was not kept.

**Why nothing later helps.** Both entries still stand, so a relay cannot tell data for a dropped tunnel from a one-way stream.

**Fix** (`mesh/relay/crossed_calls.go`). The same, but a host that may be such a 1.6.1 gives way for only its hop's round trip and 40 ms. Both ends then take up the two tunnels in one order.
At 150 ms a hop, pairs of 1.9.5 or 1.11.1 lost their tunnel in 4 runs of 6 before, and in 0 of 8 after.

**Not chosen.** To do so only from 1.10, which would leave the bug to 1.7 to 1.9. Or to hold the call and pass it on behind the answer: by reading, a 1.6.1 has forgotten it by then, and its peer would take it up.

**Cost.** The second call takes one more of Nebula's retries, and Nebula queues only 100 packets meanwhile. Two 1.6.1 that began to send 100 a second at once, at 20 ms a hop, lost 1 to 16 of them in 20 runs of 176, against 0 of 176.
At 150 ms they lost about 100 each way, against 65. In two runs of about 250 they had no tunnel for 9 s. The one that was traced was 1.6.1's own doing: the higher address sent no call by the relay, and ignored the other's.

**Left,** by reading. Calls can still cross at a Nebula relay, as among Nebulas, or if each of two relays sees another call first.

**Tests.** `TestRelayLetsOneNebulasCallBeAnsweredBeforeItPassesOnTheOthers`, in `internal/sim`. `TestRelayedNebulasWhoseCallsCrossKeepATunnel` and `TestIdleNebulasThatCallBackOutliveTheRelaysNewTunnels`, in `e2e`.
