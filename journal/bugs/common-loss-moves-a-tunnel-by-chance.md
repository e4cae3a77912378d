# Where every path loses 30%, a tunnel moved by chance

**Found by** `TestLossOnEveryPathMovesNothing`, which failed on 2 of 60 seeds beyond its own. The move is needless, and breaks no promise.

| Seed | Cause, as a model traced it | Fix |
|---|---|---|
| 13 | Four full-size probes were lost in a row. The fifth was on its way and passed, but only the answer to a probe that had been taken for lost undid a verdict. The path was left as narrow | Any full-size probe that left before the verdict undoes it |
| 9 | After 285 s of searches, a spare answered 37 probes in a row by luck | The run is 48 once spares are known to lose over 10% |

Those two showed no gain by the count: 3 or 4 of 150 seeds still failed. Three that were traced took the path for silent, while the estimate of the usual loss had faded to 8 or 9%. The link's record said 20 to 29%.

**Fix.** While that estimate is over 5%, the record decides how many probes a verdict needs. A path that has really died adds its own losses to the record, which is why it does not count otherwise.
Failures fell from 4 of 150 seeds to 1.

**Cost.** Where spares lose over 5%, a dead path may need three rounds of probes, and not two.

**What is left.** Seed 12 takes the path for narrow 0.3 s after the loss begins, before there is any estimate.

**Tests.** `TestFullSizeProbeThatWasOnItsWayDisprovesANarrowPath`, `TestSpareNeedsALongerRunWhereSparesLoseMuch` and `TestLinksRecordOutlastsAFadingEstimate`.
