# With most paths lossy, a slow flow stays on one (in part open)

**Found by** the `record4` tester, a model: `record4-lossy-path-is-never-left`. Promise B4. Release b7a7fb0 has it too.

**How it shows.** Two Laneways send each other 50 datagrams a second. Six paths of eight lose 30%, and are drawn again every 15 s. At times a flow loses 30% for the whole fault.

**Cause**, traced on real daemons. A path may lose 5% more than twice the usual loss, which is the *mean* over the spare paths that are probed. Here that allowed 30 to 57%, so the flow's path was seldom suspected, and then cleared.
Data that arrives lowers the usual loss, but only by what its last second proves. For so slow a flow that left 29%, and the next fault began from there.

**Wrong guess.** `raiseUsual`, after a search that finds nothing. In the traces of a flow's own lane, no search got so far.

**Fix, in part.** Each datagram on a lane that is losing none counts toward the mean, as an answered probe does. A fast flow had that effect already.

| | Simulated: packets lost to a fault | Still losing after 5 s, of 1,800 | Real daemons: spells of over 5 s, of 72 |
|---|---|---|---|
| Before | 9.0 | 9 | 8 |
| The fix | 7.1 | 3 | 2 |
| Tried in its place: allow 20% at most | 8.8 | 1 | Not run |

The last was not kept. Where every path is lossy it searches too much, and fails `TestLossOnEveryPathDrawsFewTestsAndMoves`. Why real daemons fare worse than simulated ones is not known.

**Cost.** Where every path loses 3%, a slow flow's sender sent 3% more probes and reports, and moved it no more often. Loss on the way back alone cost nothing more.

**Second fix, in part.** One fault's own probes could raise the mean too far. A path is now [judged against the best other](../peer-records.md#the-best-other-path). Faults that still lost packets after 3 s fell from 28 of 1,800 to 8.

**Third fix.** Traces showed a flow going from one idle lane's lossy path to the next. Those are [now tested together](most-paths-lossy.md). The late faults went from 3 of 1,800 to none.

**Still open.** That is too few to call it fixed. Until a search has found a sound path there is no best one.

**Test.** `TestLossThatHasPassedDoesNotKeepASlowFlowOnALossyPath`, in `internal/sim`. `TestSlowFlowsLeaveSixLossyPathsOfEight` is an expected failure.
