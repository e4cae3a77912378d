# Partly open: TCP with a Nebula peer can stall for over 3 s

> **Open: flows take over 3 s to resume.** With a Nebula, TCP can wait out its own timeouts for up to a minute.

**Found by** `check-dead-paths-from-nebula` and earlier chaos runs ([K23](../checks/closing-check-4.md)): 15 times in 1,143 faults, for up to 11.9 s, while the pair's UDP went on. CI erased these stalls from its record, or left their cases out.

| Case | Why | Test, an expected failure |
|---|---|---|
| A dead path takes Nebula's acknowledgement | Nebula does not repeat it, and only a made-up packet could draw another. TCP waits for its own timeout | `TestLostAcknowledgementDoesNotWaitForTCPsTimeout`, with Nebula |
| Transfers fill the pair's one path | The queue drops some connection's every retry. Nebula repeats none. This is now [much rarer](#keeping-the-queue-from-overflowing) | `TestALinkComesAndGoesUnderFullTransfersWithNebula`, which holds UDP to 3 s |
| A degraded path takes the retries, or a new connection or one just after an outage loses two | The next retry is at 3 s or later | `TestPromisesHoldInChaos` |

The chaos test counts under this name only stalls of under 15 s in pairs with Nebula: those of the last row, and any of curl, rsync and iperf3.
One of the second row counts only if the record proves it: each lost segment left while the pair's path had no fault and overflowed, the next retry ended the stall, and UDP went on both ways. Others fail it.
One dead path may have taken some of them, in its first second only: the stall below is of that kind. Without that rule one run in 15 failed on a busy machine, as with seed 690848887.

## One stall

Sixteen CUBIC transfers from Nebula 1.11.1 fill 20 Mbit/s, and the way to Nebula dies. This is from captures at both devices, and `ss -ti`.

| Seconds | What | Timeout after it |
|---|---|---|
| 0.00 | The dead path takes our acknowledgement | 244 ms |
| 0.20 | The first retry arrives, and the dead path takes its acknowledgement. The tunnel has moved by 0.44 s | 488 ms |
| 0.71 | The second retry is lost, on a full path with no fault | 976 ms |
| 1.70 | So is the third | 1,952 ms |
| 3.68 | The fourth arrives | |

The fault starts all the timers together, and Linux rounds them to the same tick. So the retries leave in one burst, and in another run three connections lost the same two.

**What was ours.** A failover resent a flow's last datagram to Nebula only after 400 ms of silence, which left out that second acknowledgement. Now 200 ms is enough (`TestFailoverResendsTheFirstRetry`).

| 8 runs of the script, side by side | Before | After |
|---|---|---|
| Stalls over 1.4 s | 96 | 50 |
| Over 3 s | 8 | 3 |
| Runs that failed | 5 | 3 |

**What is not.** With no fault the queue drops 7.5% of retries, whether the receiver is Laneway (137 of 1,831) or Nebula (118 of 1,572). Three in a row then came in 2 runs of 6, and in none of 14 with Nebula, where that rate predicts one or two.
Those segments never reach us, so we cannot repeat them, and we may not acknowledge them. A receiver could only keep the queue from filling, by dropping or delaying packets that have arrived.
[Earlier attempts](../stock-stalls.md) made the failover itself quicker.

## The script fails without a fault, and without Laneway

Those 2 runs of 6 left a doubt that our receiver made the stalls. So `--control` ran 30 times with each receiver, side by side on the same three cores.

| Receiver | Runs with a stall over 1.4 s | Over 3 s | Longest |
|---|---|---|---|
| e336767 | 23 | 4 | 3.8 s |
| Nebula 1.11.1 | 24 | 4 | 8.0 s |

So no failover, however quick, can make this script pass every time: the load alone fails it in about one run of eight. The faults take the first retry too, and with them 16 runs of 30 failed, by up to 7.8 s.

## Keeping the queue from overflowing

The receiver can drop segments in the queue's place, and unlike the queue it can spare retries. That is TCP's usual signal, and nothing is made up or changed.

`plane/intake.go` holds all of a Nebula's data to a rate, by dropping only a transfer's new, long segments. One that repeats, or follows 100 ms of silence, always passes. They count as `window_queue`.
`compat/intake.go` sets that rate at 0.9 of what came, once the tunnel has filled a queue evenly for 0.75 s and lost 3% to it. [Ten of its own datagrams](../night-tail.md#nebulas-that-finished-last) must be in that queue. It is cut again if a queue stands and 1.5% is lost, and otherwise rises.
If three cuts in a row do not help, the loss is someone else's, and the limit rests for 10 s or more. A tunnel with over 1,000 datagrams on their way has none.

The script, with the variants side by side on four busy cores:

| Receiver | With faults: runs over 3 s | Longest | Mbit/s | With none: longest | Mbit/s |
|---|---|---|---|---|---|
| Before | 5 of 16 | 7.9 s | 14.5 to 16.2 | 2.0 s | 16.8 to 17.8 |
| A prototype that was told a rate of 12 or 16 Mbit/s | 0 of 8 | 1.0 s | | | |
| A burst of 5 ms and cuts to 0.85 | 0 of 6 | 1.9 s | 8.5 to 11.7 | 0.9 s | 10.5 to 13.1 |
| **Kept:** 20 ms, and 0.9 | 0 of 14 | 2.1 s | 11.0 to 13.6 | 1.8 s | 12.8 to 14.9 |

With the third row's settings, in one run each: BBR stalled for 1.8 s against 3.9 s, and paths of 4 Mbit/s for 10 s against 61 s.

**Cost.** Those transfers are about a fifth slower, and so slower than between two Nebulas. Where the limit cannot help, it slows them for about 3 s before each rest.

**What is left.** The first and third cases, a transfer's first two seconds, and paths so slow that windows cannot shrink any more. For the first, the only packet that would draw another acknowledgement is a second copy of one that Nebula has delivered, which promise 1 forbids.

**Tests.** `TestNebulasTransfersAreKeptFromOverflowingTheirQueue` in `e2e`, and `intake_test.go` in `internal/compat` and `internal/plane`.

### Other loss wore the limit down

**Found by** a tester, a model, before any release: `v-core-intake-ratchets-a-nebula-down`. With 1% of random loss, transfers fell to a third of their rate, or less.

**Cause.** The limit rose only with next to no loss, and was cut whenever chance took a span over 1.5%.

**Fix.** It is cut only while the round trip shows a queue, and otherwise rises. Outside 0.6 to 1.2 of the rate that overflowed, it is lifted.

| Mbit/s in the last 20 s, one run each | No limit | With it | On starved cores: no limit | With it |
|---|---|---|---|---|
| 16 transfers, 1% loss, 4 and then 40 Mbit/s | 37 | 32 | 26 | 17 |
| The same at a steady 40 | 37 | 29 | | |
| 32 transfers, 1% loss, 20 Mbit/s | 18 | 15 | 15 | 15 |
| 8 transfers, 0.5% loss, 20 Mbit/s | 18 | 17 | 13 | 9.4 |

So the cost can be a third. Four more runs of the first script with faults stalled for 1.8 s at most.

**Failed.** Ending each limit after 15 s, or setting one only at 5%, left that cost as it was. With the second, one run of six stalled for 4.9 s.

**Test.** `TestOtherLossDoesNotWearALimitDown`.

## It can still fail `TestPromisesHoldInChaos`

That test ran 22 times on busy cores, at d53101e7 and just after 1d09b9ca, and failed twice. Each was one connection from a Nebula, and each is this bug, in a form that the test's excuse did not match. The excuse was not widened.

| Seed or run | Stall | From the record |
|---|---|---|
| 865136347, with 64% of the lab's packets late | 5.7 s | Its opening had been slow, which left a timeout of 1.9 s. Its next retry met an overflow of the way back |
| A run with 28% late | 3.4 s | Its path overflowed throughout, and took the retries at 0.2, 0.7 and 1.6 s |
