# Two equal, full paths were counted as one bottleneck

**Found by** measuring the verdict (K29): see [the verdict](../verdict.md), which has the rules that were tried. With BBR it happens 3 times in 10.

**Cause.** Two probes that wait equally long and keep their order speak for one queue. Transfers with equal, steady windows keep two equal queues equally long,
so the probes show nothing else. The simulation shows it with no noise at all, in one seed of three.

**Tried.** Counting two waiting probes for one queue only if they arrive closer together than they left. The same seed in three still failed, and
`TestLateCoresDoNotChangeTheCountOfBottlenecks` was right after only 42 trains of 300. A sure answer needs an experiment, such as slowing one lane to see whether the other gains, which would cost the transfer.

**What was done.** The probes cannot tell, so the verdict says that it is not known which it is. Its code is still `shared_link`, and `bottlenecks` is 1. Its advice, that more lanes will not help, holds for both.

The JSON still stated that 1 as a fact, though any count is only a lower bound. It now also has `bottlenecks_max` and `rx_bottlenecks_max`, the number of full lanes with transfers, so it states a range.
A flag for "unknown" at a count of 1 was not chosen: three queues can pass for two in the same way. The probes are no better than they were.

A small buffer that BBR overruns loses packets with no lasting queue, as a faulty path does. There too the verdict says that it does not know which.

**Tests.** `TestVerdictNamesWhatItCannotTellApart`, and `TestTwoEqualPathsAreNotSaidToBeOneBottleneck`. That requires the range to hold the truth at both ends, and replaces an expected failure that asked for exactly 2.
