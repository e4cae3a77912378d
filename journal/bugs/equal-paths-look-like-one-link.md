# Two equal, full paths can be called one shared link (open)

**Found by** measuring the verdict (K29): see [the verdict](../verdict.md), which has the rules that were tried. With BBR it happens 3 times in 10.

**Cause.** Two probes that wait equally long and keep their order speak for one queue. Transfers with equal, steady windows keep two equal queues equally long,
so the probes show nothing else. The simulation shows it with no noise at all, in one seed of three.

**Tried.** Counting two waiting probes for one queue only if they arrive closer together than they left. The same seed in three still failed, and
`TestLateCoresDoNotChangeTheCountOfBottlenecks` was right after only 42 trains of 300. A sure answer needs an experiment, such as slowing one lane to see whether the other gains, which would cost the transfer.

**What was done.** The probes cannot tell, so the verdict says that it is not known which it is. Its code is still `shared_link`, and `bottlenecks` is 1. Its advice, that more lanes will not help, holds for both.

A small buffer that BBR overruns loses packets with no lasting queue, as a faulty path does. There too the verdict says that it does not know which.

**Tests.** `TestVerdictNamesWhatItCannotTellApart`, and `TestTwoEqualPathsAreTwoBottlenecks` as a known bug.
