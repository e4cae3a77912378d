# One dead path took over 3 s to leave on a narrow network

**Found by** a tester (a model): `ledger-narrow-network-slows-failover`.

**How it showed.** A pair that had sent only short packets, over paths of 1,280 bytes and 200 ms, took 2.9 to 4.0 s to leave one dead path.

**Cause.** A spare must answer a full-size probe. Nothing had called for the width, so the failover waited for three rounds of its search, and then began again from nothing.

**Fix.** While the base is dead, the first round's widest answer is the width, and validates the path that it came on. An exact search follows once the tunnel is busy.

**Not built.** A full-size probe as each tunnel comes up adds 1.4 kB for each peer to a storm, and says nothing of a network that narrows later.

**Cost.** Until then, slices may be a tenth of the range shorter than they could be.

**Test.** `TestDeadPathIsLeftOnANarrowNetworkThatHasNotBeenMeasured`: 3.3 to 4.6 s on 30 seeds before, and 2.2 to 2.9 s after.

**Found on the way.** The later search stopped after one round, whose widest answer equalled the limit. It stops only below the limit.

**What is left.** With seven paths of eight dead as well (`--seven`), one flow of eight stalled for 3.1 s in the one run. It was 6 of 16, and up to 4.2 s.
