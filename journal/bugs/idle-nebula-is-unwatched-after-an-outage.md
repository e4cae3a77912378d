# Partly open: an idle Nebula's path was not watched after an outage

> **Open: traffic stays down.** A Nebula that speaks first on a dead path is not heard if an outage has ended the tunnel at our end. Send it a packet.

**Found by** a tester, which is a model: `t-core-idle-nebula-unwatched-after-outage`. Promises B4, N6.

**How it shows.** An idle tunnel outlives an outage. Its path then dies, and the Nebula speaks first. The flow was silent for the whole fault, 19 to 20 s, in three runs of three. The control had no silence.

**Cause,** by reading. [The watch](failover-with-nebula-over-3-s.md#fixed-nebula-speaks-first) backs off to 12 s, or to 384 s if no other port had yet answered. The peer's return does not bring its timer forward.

**The first idea was wrong:** to end the back-off when the peer is heard. An idle Nebula sends nothing as it returns.

**Fix** (`mesh/nebula/watch.go`). A peer that is silent on every path is sent one probe every 2.5 s, from another port, as its own path may have died meanwhile. An answer begins the quick rounds again.
Those had relied on a fourth round 1.5 s later. Without it 2 seeds of 300 missed the 3 s, so the third now tries three other ports, and none of 500 does.

**Cost.** 24 to 30 probes a minute to a silent Nebula, or one that sends no recv_errors, and 5 after ten minutes. It was 5, or almost none.

**Still open, and it is the script's own case.** The cause that was read was real, but the script still failed, and a capture showed another. Its outage begins within a second of data, and takes the test that follows that. So our host ends the tunnel, which the idle Nebula keeps.
Nothing is then left to watch, and the Nebula is like any that first calls by a dead path.

**Not built.** A tunnel could outlast a silence in which only our own tests went unanswered, as Nebula's does. But the periodic check counts those tests as speech, and a dead peer's tunnel would then stay for ever.
A host could also call back any seeker that does not arrive, as `punchy.respond` does after 5 s. That would cover first calls too.

**Tests.** `TestNebulaSpeaksFirstOnAPathThatDiedSoonAfterAnOutage`. `TestNebulaSpeaksFirstOnADeadPathAfterAnOutageHasEndedOurTunnel` is an expected failure.
