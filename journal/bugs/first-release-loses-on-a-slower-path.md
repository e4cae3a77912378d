# Open, in release 0.1.0: a path that grows longer loses what is on it

**Found by** `record-chaos --seed 214451`, the script of the `record` tester, a model. Promises C4, C5.

**How it shows.** A path gains 100 ms, and is left. With one flow of 300 datagrams a second and a slow transfer, six such faults on real daemons lost:

| Sender | Relay | Packets lost |
|---|---|---|
| 0.1.0 | None | 24 to 29 each time |
| This build | 0.1.0 | 20, the first time |
| This build | None, this build or Nebula 1.11.1 | None |

**Cause.** A sender says how long its receiver is to wait for the path that it has left. After a failover 0.1.0 says 30 ms at most, so the rest are dropped as late, which keeps order.
Its relay [passes the new path's frames on first](first-release-relay-reorders.md), with the same result until the receiver has learnt to wait.

**Why it is open.** Both faults are in the released code, and upgrading cures them. No fix was tried at the receiver: waiting for longer than it is told would delay every failover from a dead path.

**Test.** `TestFirstReleaseLosesNothingAsItsPathGrowsLonger`, an expected failure, for the first row.
