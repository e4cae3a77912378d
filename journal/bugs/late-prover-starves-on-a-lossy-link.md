# Open: on a shared link that loses much, one window can starve

> **Open: the wrong path or link is used.** Where several hosts fill one link that loses 5% or more, one of them can get a small part of its share.

**Found by** a model, in `experiments/windows`, as [the trial of loss](../loss-by-trial.md) was built.

**How it shows.** Eight legs share 200 Mbit/s that lose 5%. The link is filled, but the slowest leg gets about 4% of an equal share in the worst of ten seeds. Before trials it got 26%, and the link was 79% used.

**Cause.** The legs that prove the loss first keep the queue long. To the last one, that is a crowd's full queue, in which it makes no trial.

**Tried.** Trials in any queue gave it 57%, but added a quarter to a crowd's drops. One trial there, and no more once it has failed, gave it 18% for 22% more drops in a crowd's queue.
`experiments/windows/trials-in-a-long-queue.patch` skips the rounds within an eighth of the longest queue, and keeps the rest as evidence. It gives 52%. But a crowd then drops 8.8% for 7.7, or 5.6 for 3.8 in a shallow queue, and the lossy link overflows by 2.2% for 0.6. With a quarter in place of the eighth it gives 7%.
Sharing the verdict among a host's legs was not tried, and would not help where the legs are different hosts'.

**Test.** `TestLegsShareALossyLinkEvenly` is an expected failure.
