# Two equal, full paths can be called one shared link (open)

**Found by** measuring the verdict: see [the verdict](../verdict.md), which has the rules that were tried. With BBR it happens 3 times in 10.

**Cause.** Two probes that wait equally long and keep their order speak for one queue. Transfers with equal, steady windows keep two equal queues equally long,
so the probes show nothing else. The simulation shows it with no noise at all, in one seed of three.

**What was done.** No new rule was tried. The verdict says that the lanes queue "as at" one link, and that equal paths can look the same. Its advice, that more lanes will not help, holds for both.

**Test.** `TestTwoEqualPathsAreTwoBottlenecks`, as a known bug.
