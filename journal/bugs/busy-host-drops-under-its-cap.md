# On a busy host, a half-used rate cap dropped packets

**Found by** the `record4` tester, a model. Promise H12.

**How it showed.** On one core with 8 busy loops, a flow of 5 Mbit/s under a cap of 10 lost 7 to 71 of 10,005 datagrams as `rate_cap`. With 24 loops and a cap of 20 it lost 131 to 486. With no cap it lost none.

**Cause.** Every capped packet waits for the timer's thread, and only a fixed 4 ms of unused time was made up. If that thread ran less often, a queue stood, which CoDel took for congestion.

| Option | Result |
|---|---|
| Always make up 50 ms | Four runs with 24 loops lost nothing, against 131 to 182. But an idle cap then passes a burst of 50 ms, which is what it should keep from a router's queue. Five tests of caps failed |
| Make up the time for which packets were waiting, up to 50 ms | **Kept.** Those five tests pass unchanged. With an alarm every 20 ms, 103 packets of 1,000 were dropped before. Now none is, at 20 ms or at 80 |
| Send at once while the cap has room | Not built. A host that is late reads 20 ms of packets together, and all but the first 4 ms would still wait for the alarm |

**Cost.** After a late alarm the cap sends a burst as long as the lateness. The link was idle for that time, but a policer or a shallow queue may drop some of it. A prompt host sends as before.

**Tests.** `TestAHalfUsedCapDropsNothingWhenItsAlarmIsLate` and `TestACapMakesUpOnlyForTimeInWhichPacketsWaited`, in `internal/shape`.
