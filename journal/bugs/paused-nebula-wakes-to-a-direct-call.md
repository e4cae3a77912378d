# A paused Nebula that woke to a direct call lost the pause's traffic

**Found by** the `vrelay2` tester, a model: `vrelay2-paused-nebula-wakes-to-direct-path`. Promises C4, N4, N5.

**How it showed.** A Nebula behind a Nebula relay was paused for 3.5 s, and the direct path opened 0.6 to 1 s before it woke. 4 fleets of 12 lost 1.7 s toward it, and up to 3.5 s from it.
All four had hops of 30 ms. With b7a7fb0, all 12 lost.

**Cause,** by logs and reading. Our call waits in the Nebula both by the relay and directly, and the direct reply comes first. The old tunnel is silent, so it is not drained, and its held frames are refused as stragglers.
The other way, the new tunnel's data passes Nebula's backlog on the relay, which is then dropped as `late`.

**Failed attempt.** Draining a silent path too, if its relay entry holds frames. The script still lost in 4 fleets of 12, and the simulation lost exactly as much. Why was not traced.

**Fix.** The data waits unsealed at [the gate](../gate.md), and so takes whichever tunnel and path there are when that opens.

**The other direction.** With real Nebulas of 1.9.5 to 1.11.1, none of 12 fleets then lost anything toward Nebula, but 4 dropped 52 to 87 datagrams of its backlog as `late`. The simulation had not shown that.

| Tried | Fleets that lost |
|---|---|
| A new tunnel's first direct data waits, if the last came by a relay | 5 of 24. The backlog had arrived later, so it waited too, behind that data |
| Such data counts as having arrived later, by 100 ms and two round trips to the relay | 0 of 36 |

It costs that delay once, when a new tunnel leaves a relay.

**Tests.** `TestNebulaThatWakesToADirectCallLosesNothing`, in `internal/sim`, and `TestNebulasNewDirectTunnelWaitsForItsDataOnTheRelay`, in `internal/plane`.
