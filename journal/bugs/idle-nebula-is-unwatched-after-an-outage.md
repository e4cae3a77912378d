# Open: an idle Nebula's path is not watched after an outage

**Found by** a tester, which is a model: `t-core-idle-nebula-unwatched-after-outage`. Promises B4, N6.

**How it shows.** An idle tunnel outlives an outage. Its path then dies, and the Nebula speaks first. The flow was silent for the whole fault, 19 to 20 s, in three runs of three. The control had no silence.

**Cause,** by reading. [The watch](failover-with-nebula-over-3-s.md#fixed-nebula-speaks-first) backs off to 12 s, or to 384 s if no other port had yet answered. The peer's return does not bring its timer forward.

**Not tried,** for want of time: end the back-off when anything is heard from the peer, and bound it at a few seconds once any probe has been answered.

**Test.** `TestNebulaSpeaksFirstOnAPathThatDiedSoonAfterAnOutage` is an expected failure.
