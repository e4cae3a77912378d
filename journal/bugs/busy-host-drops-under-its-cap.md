# Open: on a busy host, a half-used rate cap drops packets

**Found by** the `record4` tester, a model: `record4-half-used-cap-drops-on-a-busy-host`. Promise H12. Release b7a7fb0 has it too.

**How it shows.** On one core with 8 busy loops, a flow of 5 Mbit/s under a cap of 10 lost 7 to 71 of 10,005 datagrams as `rate_cap`. With 24 loops and a cap of 20 it lost 131 to 486. With no cap it lost none.

**Cause.** Every capped packet waits for the timer's thread, and only 4 ms of unused time is made up (`slack`, in `shape/shape.go`). If that thread runs less often, a queue stands, which CoDel takes for congestion.

**Tried.** Making up 50 ms. Four runs with 24 loops lost nothing, against 131 to 182. But an idle cap then passes a burst of 50 ms, which is what it should keep from a router's queue. Five tests of caps in `internal/plane` failed, so it was not kept.

**Not tried.** Making up only the time for which packets were waiting. That still sends such a burst after each late alarm.

**Test.** `TestAHalfUsedCapDropsNothingWhenItsAlarmIsLate`, in `internal/shape`, is an expected failure.
