# Fixed: the daemon crashed as it replaced a tunnel whose lanes had no paths

**Found by** `record-chaos --fleet new --load 0.1 --seed 21 --faults dead,dead,oneway,narrow,renew,upgrade`, in 2 runs of 11 on starved cores. Two daemons died each time.

**Cause.** Lanes opened as seven paths of eight died, so some never had a path, or a leg. A new tunnel then replaced the unreachable one, and `Lane.Resend` followed the nil leg.

**Fix.** Such a lane has nothing to resend.

**Test.** `TestLaneThatNeverHadAPathResendsNothing`, in `internal/plane`.
