# Open: `lane_loss` is reported as transfers begin

**Found by** the model that checked the manual: `manual4-lane-loss-at-a-transfers-start`. b7a7fb0 has it too.

**How it showed.** Eight BBR transfers began on paths of 20 Mbit/s. In 5 runs of 5, `status` blamed a path for up to 2 s of the first 4. The loss was real, but it came from their own full queues.

**Cause,** by reading. Loss is excused only on a lane that is marked full, and the mark comes after the first losses.

**No fix was tried.** Waiting for the mark would also delay each report of real loss.

**Test.** `TestTransfersThatOverfillTheirQueuesAsTheyBeginAreNoLaneLoss`, an expected failure.
