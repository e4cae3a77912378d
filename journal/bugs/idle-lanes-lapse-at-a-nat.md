# Open: a NAT forgets lanes that are always open

**Found by** the `record4` tester, a model. Script: `record4-idle-lanes-lapse-at-a-nat`. Promises C4, C11 and D1.

**How it shows.** With `lanes.open: always`, a heavy flow began after 40 s of light traffic to a host behind Linux's masquerading. It lost 283 to 348 datagrams, and all eight lanes were logged as dead. b7a7fb0 does the same.

**Cause.** Nothing is sent on an idle lane, so its session lapses. The lane still counts as usable.

**Two attempts,** neither of them kept. Each probed an idle lane every 10 s, while the tunnel carried anything.

| Probe | Gained | Against it |
|---|---|---|
| Of full size | In simulation the loss went from 160 packets to none, or to 15 after a wholly idle time | It failed `TestSmallFilesAreNotOutweighedByProbes`. It was not limited to `always` |
| Short, and only with `always` | The script lost nothing in three runs | The simulation still lost 160 after five minutes. Its NAT, unlike Linux's, is refreshed only by what leaves |

**Untried.** Punches on each lane's path from the end behind the NAT, or making an idle lane unusable until a probe is answered.

**Test.** `TestHeavyFlowLosesNothingOnLanesThatHaveIdledAtANAT`, in `internal/sim`, is an expected failure.
