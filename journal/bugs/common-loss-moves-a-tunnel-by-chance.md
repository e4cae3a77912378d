# Where every path loses 30%, a tunnel moved by chance

**Found by** `TestLossOnEveryPathMovesNothing`, which failed on 2 of 60 seeds beyond its own. The move is needless, and breaks no promise.

| Seed | Cause, as a model traced it | Fix |
|---|---|---|
| 13 | Four full-size probes were lost in a row. The fifth was on its way and passed, but only the answer to a probe that had been taken for lost undid a verdict. The path was left as narrow | Any full-size probe that left before the verdict undoes it |
| 9 | After 285 s of searches, a spare answered 37 probes in a row by luck | The run is 48 once spares are known to lose over 10% |

**What is left.** 3 of 150 seeds still fail, so **no gain is shown by the count**. All three took the path for silent, while the estimate of the usual loss had sunk to 8 or 9%. The link's record said 20 to 29%.
Taking the record's rate for the estimate was rejected, and not tried: a path that has really died adds its own losses to the record, and would be left later.

**Tests.** `TestFullSizeProbeThatWasOnItsWayDisprovesANarrowPath` and `TestSpareNeedsALongerRunWhereSparesLoseMuch`.
