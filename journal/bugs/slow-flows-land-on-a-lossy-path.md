# Open: a slow flow can land on a lossy path long after it has degraded

**Found by** `TestSlowFlowsLeaveALossyPathAndStayOffIt`, which failed on 3 of 60 seeds beyond its own three, and on 6 of 60 in a later build. It follows [proving a path](../proving-paths.md).

**How it shows.** No flow stalls. In the six failures that were traced the flow had been elsewhere, and *landed* on the path 2.3 to 4 s into the fault. Where the trace went on, it left within 0.4 s, having lost 30% meanwhile.

| How it landed | Traces |
|---|---|
| Its lane moved by choice, after a proof that a path which loses 30% passes once in 100 | 2 |
| It took an idle lane that was already there, probably as the base was dropping packets | 3 |
| A full queue caused a false failover, which asks a spare for only two answers | 1 |

| Tried | Seeds that fail | Kept |
|---|---|---|
| A proof of 24 probes, not 12 | 3 of 120, none by a lucky proof | No |
| That, and a quick proof in place of the excuse for a base that drops packets | 3 of 120, now all of the base and its relay frames. They were not traced | No |

Neither differs from 3 of 60 by more than chance, and both slow every move by choice.

**Test.** `TestNoSlowFlowLandsOnAPathThatHasLongBeenLossy`, an expected failure. A change to path control redraws its seed.
