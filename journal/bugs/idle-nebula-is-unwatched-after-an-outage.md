# An idle Nebula's path was not watched after an outage

**Found by** a tester, which is a model: `t-core-idle-nebula-unwatched-after-outage`. Promises B4, N6.

**How it shows.** An idle tunnel outlives an outage. Its path then dies, and the Nebula speaks first. The flow was silent for the whole fault, 19 to 20 s, in three runs of three. The control had no silence.

**Cause,** by reading. [The watch](failover-with-nebula-over-3-s.md#fixed-nebula-speaks-first) backs off to 12 s, or to 384 s if no other port had yet answered. The peer's return does not bring its timer forward.

**The first idea was wrong:** to end the back-off when the peer is heard. An idle Nebula sends nothing as it returns.

**Fix** (`mesh/nebula/watch.go`). A peer that is silent on every path is sent one probe every 2.5 s, mostly from another port, as its own path may have died meanwhile. An answer begins the quick rounds again.
Those had relied on a fourth round 1.5 s later. Without it 2 seeds of 300 missed the 3 s, so the third now tries three other ports, and none of 500 does.

**Cost.** 24 probes a minute to a silent Nebula, or one that sends no recv_errors, and 5 after ten minutes. It was 5, or almost none.

**Not covered.** If the outage begins within 2 s of data, it ends the tunnel at our end. A Nebula that then speaks on a dead path is a stranger who cannot be heard.

**Test.** `TestNebulaSpeaksFirstOnAPathThatDiedSoonAfterAnOutage`.
