# A pause of the peer's clock was taken for a queue

**Found by** a tester (a model): `lanes-peer-clock-pause-slows-failover`.

**How it showed.** For up to a minute after a peer's monotonic clock fell 1 to 5 s behind, as in a short suspend, a failover took 4 to 10 s.

**Cause.** A search spaces its rounds by twice the rise in the reports' one-way delay, which includes the offset between the clocks. Only a step of over 5 s was known for one, and the old base delay is kept for 30 to 60 s.

**Fix.** A report cannot have queued for longer than a round trip that it ends. If it seems to have, the estimate starts afresh (`Delay.Bound`). Both an echo and timed data give that round trip.
An echo alone would not do: steady light traffic sends no probes, and once its path is dead the first round may draw none.

**Cost.** None.

**Test.** `TestPeersClockFallingBehindDoesNotSlowAFailover` failed on 9 seeds of 10.
