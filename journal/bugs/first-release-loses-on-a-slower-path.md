# With release 0.1.0, a path that grew longer lost what was on it

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** `record-chaos --seed 214451`, the script of the `record` tester, a model. Promises C4, C5.

**How it shows.** A path gains 100 ms, and is left. With one flow of 300 datagrams a second and a slow transfer, six such faults on real daemons lost:

| Sender | Relay | Packets lost |
|---|---|---|
| 0.1.0 | None | 24 to 29 each time |
| This build | 0.1.0 | 20, the first time |
| This build | None, this build or Nebula 1.11.1 | None |

**Cause.** A sender says how long its receiver is to wait for the path that it has left. After a failover 0.1.0 says 30 ms at most, so the rest are dropped as late, which keeps order.
Its relay [passes the new path's frames on first](first-release-relay-reorders.md), with the same result until the receiver has learnt to wait.

**Fix.** If the peer's Hello names release 0.1.0, a flow that asks for any wait is given 215 ms, the time that our own sender allows a stalled path. A marker on the old path ends the wait at once.

**Cost.** When no marker comes, as from a dead path, the flows of a 0.1.0 sender pause for about 0.2 s longer.

**Still open.** The relay's fault is in released code, and its change of path is no move of the flow's, so nothing asks the receiver to wait.

**Test.** `FirstReleaseLosesNothingAsItsPathGrowsLonger` (a test that went with [the older builds](../older-builds.md)), for the first row, lost 15 to 17 datagrams before.
`FirstReleasesRelayLosesNothingAsAPathGrowsLonger` (a test that went with [the older builds](../older-builds.md)), for the second, is an expected failure. It loses about 12.
