# `lane_loss` was reported as transfers begin

**Found by** the model that checked the manual: `manual4-lane-loss-at-a-transfers-start`. b7a7fb0 has it too.

**How it showed.** Eight BBR transfers began on paths of 20 Mbit/s. In 5 runs of 5, `status` blamed a path for up to 2 s of the first 4. The loss was real, but it came from their own full queues.

**Cause,** by reading. Loss is excused only on a lane that is marked full, and the mark comes after the first losses.

A trace of five runs bore that out. Three had the warning, each in the first 0.5 s, for one lane that lost 6 to 60% and was not yet marked. The steady loss was 0 throughout.

**Fix.** "Not full" stood for "not known" too. A lane is now `full_unknown` for 3 s after it gains a transfer or moves with one, unless it is seen to be full, and its own figure is not blamed on its path meanwhile.
The receiver works the same out from the flows in the peer's Summaries, so the wire is unchanged. It does not see the sender's moves. Eight more traces had no warning at either end.

**Cost.** A faulty path under new transfers is reported up to 3 s later. If transfers keep beginning, only the steady loss of the whole tunnel reports it.

**Not chosen.** Sending a loss of 0 in the Summary meanwhile would have served older receivers too, but is a false figure. Going by the steady loss alone would miss one bad path of eight.

**Tests.** `TestTransfersThatOverfillTheirQueuesAsTheyBeginAreNoLaneLoss` and `TestLossIsNotBlamedOnAPathThatMayYetProveFull`.
