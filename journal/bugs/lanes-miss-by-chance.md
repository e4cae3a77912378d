# Open: a tunnel can open too many lanes, or miss a path

**Found by** earlier runs of the simulation on other seeds than CI's three ([T5](../lasting-evidence.md)). A model ran six such tests again, on seeds 1 to 60.

| Test | Seeds that fail | How |
|---|---|---|
| `TestAModestLoadOpensNoMoreLanes` | 2 | After 5 s of stalls at either host, on paths with jitter, 16 lanes are open where 8 would do |
| `TestDownloadThroughANATFindsEveryPath` | 1 | After 2 s, eight transfers into a NAT are on seven paths of eight. They have taken 64 of its sessions |
| `TestSlowFlowsLeaveALossyPathAndStayOffIt` | 6 | [Another bug](slow-flows-land-on-a-lossy-path.md) |
| `TestLostFullSizeProbesTakeNoNATSessions`, `TestHeavyFlowsLeaveADeadOrLossyPath` and `TestTransfersToNebulaResumeAfterAnOutageBesideBursts` | 0 | They had failed on 2 seeds of 100, 2 of 600 and 1 of 600, so this does not show them mended |

**Cause.** Neither of the first two was traced or looked for on real daemons, and no fix was tried.

**Tests.** `TestStalledHostsNeverOpenMoreLanes` and `TestDownloadThroughANATNeverMissesAPath` have those seeds, as expected failures.
