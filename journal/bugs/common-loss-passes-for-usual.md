# With most paths lossy, a slow flow stays on one (in part open)

> **Open: flows take over 3 s to resume.** A lossy path is left late if six of eight are lossy. Take a faulty link down.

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

The last was not kept. Where every path is lossy it searches too much, and fails `TestLossOnEveryPathDrawsFewTestsAndMoves`.

**Cost.** Where every path loses 3%, a slow flow's sender sent 3% more probes and reports, and moved it no more often. Loss on the way back alone cost nothing more.

**Second fix, in part.** One fault's own probes could raise the mean too far. A path is now [judged against the best other](../peer-records.md#the-best-other-path). Faults that still lost packets after 3 s fell from 28 of 1,800 to 8.

**Third fix.** Traces showed a flow going from one idle lane's lossy path to the next. Those are [now tested together](most-paths-lossy.md). The late faults went from 3 of 1,800 to none.

**Fourth fix: why real daemons fared worse.** The simulation had 0 late faults of 1,800, and the bug was to be closed. Real daemons on busy cores still had 10 of 90.
Their traces showed tolerances of 30 to 43%. The best path counted only while no path had a queue, and one round trip that was 5 ms late on any path passed for one. The simulated paths had no jitter.
Between Laneway hosts a queue now counts from 105 ms, unless either says that it is overloaded.

| Faults that outlast 3 s | Before | Now |
|---|---|---|
| Simulated, with up to 1 ms of jitter each way | 6 of 90 | 7 of 240 |
| 4 ms | 40 of 90 | 10 of 240 |
| 20 ms | 51 of 90 | 16 of 240 |
| Real daemons, with 50 pings a second. The machine was busier before | 10 of 90 | 0 of 90 |

Telling a queue from jitter by the round trip's variation gave 13 of 90 at 4 ms, and nothing at 20. Doing so too where a queue narrows a search gained little or nothing.

**Still open.** Until a search has found a sound path there is no best one. Toward a Nebula, jitter still passes for a queue.

**Test.** `TestLossThatHasPassedDoesNotKeepASlowFlowOnALossyPath`, in `internal/sim`. `TestSlowFlowsLeaveSixLossyPathsOfEight` fails at over 8 late faults of 60, as it did with jitter. Any fewer are an expected failure.
