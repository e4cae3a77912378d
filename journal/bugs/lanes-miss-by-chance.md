# A tunnel could open too many lanes, or miss a path

**Found by** earlier runs of the simulation on other seeds than CI's three ([T5](../lasting-evidence.md)). A model ran six such tests again, on seeds 1 to 60.

| Test | Seeds that fail | How |
|---|---|---|
| `TestAModestLoadOpensNoMoreLanes` | 2 | After 5 s of stalls at either host, on paths with jitter, 16 lanes are open where 8 would do |
| `TestDownloadThroughANATFindsEveryPath` | 1 | After 2 s, eight transfers into a NAT are on seven paths of eight. They have taken 64 of its sessions |
| `TestSlowFlowsLeaveALossyPathAndStayOffIt` | 6 | [Another bug](slow-flows-land-on-a-lossy-path.md) |
| `TestLostFullSizeProbesTakeNoNATSessions`, `TestHeavyFlowsLeaveADeadOrLossyPath` and `TestTransfersToNebulaResumeAfterAnOutageBesideBursts` | 0 | They had failed on 2 seeds of 100, 2 of 600 and 1 of 600, so this does not show them mended |

**The missed path** no longer shows, on 80 seeds, now that [paths into a NAT open as transfers begin](../nat-sessions.md). It was not traced. By arithmetic, the 48 that a host may hold still miss a route 1.3 times in 100.

**The extra lanes** came from the rule for policers: loss on every lane that recurs over 0.5 s. The network lost nothing, so it must be the stalled receiver's socket that overflowed, twice.
Loss that is found within 200 ms of an answer which the peer was slow to give no longer counts there. The failures went from 2 of 300 to none of 600.

**Wrong guesses.** That the bug had gone by itself: 300 seeds with jitter passed, and it then showed without. And that an old sample of a queue was counted again at each look. A trace showed no queue at all.

**Tests.** `TestStalledHostsNeverOpenMoreLanes` and `TestDownloadThroughANATFindsEveryPath`.
