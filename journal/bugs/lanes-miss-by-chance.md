# A tunnel could open too many lanes, or miss a path

**Found by** earlier runs of the simulation on other seeds than CI's three ([T5](../lasting-evidence.md)). A model ran six such tests again, on seeds 1 to 60.

| Test | Seeds that fail | How |
|---|---|---|
| `TestAModestLoadOpensNoMoreLanes` | 2 | After 5 s of stalls at either host, on paths with jitter, 16 lanes are open where 8 would do |
| `TestDownloadThroughANATFindsEveryPath` | 1 | After 2 s, eight transfers into a NAT are on seven paths of eight. They have taken 64 of its sessions |
| `TestSlowFlowsLeaveALossyPathAndStayOffIt` | 6 | [Another bug](slow-flows-land-on-a-lossy-path.md) |
| `TestLostFullSizeProbesTakeNoNATSessions`, `TestHeavyFlowsLeaveADeadOrLossyPath` and `TestTransfersToNebulaResumeAfterAnOutageBesideBursts` | 0 | They had failed on 2 seeds of 100, 2 of 600 and 1 of 600, so this does not show them mended |

**The missed path** no longer shows, on 80 seeds, now that [paths into a NAT open as transfers begin](../nat-sessions.md). It was not traced. By arithmetic, the 48 that a host may hold still miss a route 1.3 times in 100.

**The extra lanes** no longer show either, on 300 seeds, where 2 of 60 had them. Much of path control has changed since, and which change ended them was not traced.

**Tests.** `TestStalledHostsNeverOpenMoreLanes` and `TestDownloadThroughANATFindsEveryPath`.
