# Open: a paused Nebula that wakes to a direct call loses the pause's traffic

**Found by** the `vrelay2` tester, a model: `vrelay2-paused-nebula-wakes-to-direct-path`. Promises C4, N4, N5.

**How it showed.** A Nebula behind a Nebula relay was paused for 3.5 s, and the direct path opened 0.6 to 1 s before it woke. 4 fleets of 12 lost 1.7 s toward it, and up to 3.5 s from it.
All four had hops of 30 ms. With b7a7fb0, all 12 lost.

**Cause,** by logs and reading. Our call waits in the Nebula both by the relay and directly, and the direct reply comes first. The old tunnel is silent, so it is not drained, and its held frames are refused as stragglers.
The other way, the new tunnel's data passes Nebula's backlog on the relay, which is then dropped as `late`.

**Failed attempt.** Draining a silent path too, if its relay entry holds frames. The script still lost in 4 fleets of 12, and the simulation lost exactly as much. Why was not traced.
Nothing was tried for Nebula's own backlog, which would need the new tunnel's data to wait for the relay's delay.

**Test.** `TestNebulaThatWakesToADirectCallLosesNothing`, in `internal/sim`, is an expected failure. It shows only the loss toward Nebula.
