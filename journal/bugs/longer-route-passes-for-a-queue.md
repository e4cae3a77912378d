# A route to a Nebula that had grown longer passed for a queue, for good

**Found by** a tester, a model, on real daemons: three scripts, `t-record-longer-route-*`. 0.2.0 has all three.

**Cause.** A path's least round trip never aged, and `compat` takes any rise above it for a queue. So one reroute excused faults for the life of the tunnel.

| The round trip had grown by | Then | Before | After, in four pairs |
|---|---|---|---|
| 60 ms | The way back drops long datagrams, which passed for an overloaded host | Never left | 0.7 to 0.8 s |
| 10 ms | A new stream's path loses 30%, which passed for its own queue | Never left | 0.8 to 1.8 s |
| 30 ms, as all paths began to lose 10% | The path drops long datagrams, and no spare answered 36 probes in a row | Never left | 1.7 to 3.4 s |

**Fixes.** A queue comes and goes, or else overflows. So once tests have had the same round trip for 2 s, with none lost, little data lost and no rise in the tunnel's own rate, that is the path's least (`compat/plateau.go`).

Under loss that cannot tell, and the third row has its own rule. A queue passes some long probe sooner or later. If none has passed since a search for a wider path gave up, the next search asks for no run.

A first version looked only at lost tests, and `TestShortDataThatIsLostInADeepQueueIsNoNarrowPath` failed.

**Not chosen,** by reasoning: the least of the last 10 s. A transfer that keeps its queue full for that long would then take its own losses for the path's.

**Limit.** A fault in the first 2 to 5 s after a reroute is still excused, and a way back that loses over 5% from that time on is excused for as long as it does. A new transfer whose first flight is lost in that time leaves only rare retries, which is [another bug](nebulas-rare-long-replies.md). That hung one pair of four on busy cores, before the excuse was made to end with the rise.

A path with jitter has no such run, which is [still open](jitter-keeps-a-longer-route-a-queue.md).

**Tests.** `TestLongerRouteDoesNotHideANarrowWayBack`, `TestLongerRouteIsNoExcuseForLoss` and `TestNarrowPathIsLeftThoughAllHaveBecomeLongerAndLossy`, in `internal/compat`.
