# A test of BBR on unequal paths passed by chance

`TestBBRFillsPathsOfUnequalLength` failed after changes to path control, and passed again a few commits later. It asked for a median of 90% of the ideal over nine seeds.

| Over 90 seeds | Mean | Seeds under 90% | Batches of nine that fail, of 10 |
|---|---|---|---|
| da8302b | 86.5% | 41 | 4 |
| With [the peer's record](../peer-records.md) | 86.4% | 41 | 4 |
| The same, but the base does not wait for transfers to leave it | 68.4% | 77 | 10 |

So nothing had regressed. Any change that redraws the seeds failed it four times in ten.

**Why half fall short.** In the two seeds that were traced, the slow transfers had begun on a short path, or their lanes had passed over one. BBR keeps that round trip for 10 s, and its window is then too small for a longer path. No cure was tried.

**The new test** takes the mean of 24 seeds, and asks for 78%, which is midway to the fault that it guards against. That is a lower figure, of another statistic: the old one was never true of more than six batches in ten.

`TestOverloadedServerMovesFewNebulaTunnels` failed in the same run, and is unchanged. Over 30 seeds, da8302b moves a mean of 4.0 tunnels and at most 10, which is its limit. With the record the mean is 3.4, and one seed has 11.
