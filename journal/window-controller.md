# The controller of a lane's window

## The problem

Eight CUBIC transfers get 11 to 16% of paths that lose 0.1% at 40 ms. [Repair](repair.md) hides the loss from TCP, so something else must find the path's rate.
It must ignore random loss and still stop for a policer or a 2 ms queue, leave other people's TCP 80% of an equal share, and not starve beside it.

## How it was measured

`internal/sim/bottleneck` runs controllers against each other on one link, datagram by datagram, with timers up to 1 ms late.
`go run ./experiments/windows -design NAME -seed 1000 -seeds 10 -drawn 400` gives a column below. Tuning used seeds from 1, so these were new.
Its CUBIC and BBR are outlines. Its links come from the same ranges as those tuned on, so it is no proof for other networks.
Runs on real daemons shared a machine with a load of 50 to 300 on 32 cores, and say so by "lab". [Timings on a quiet one](checks/windows-timed.md) are separate.

## Four designs

*Delay* cuts above a fixed target. *Rate* is BBR's first version. *Loss* is CUBIC. The table is of 742c4b1.

| % of the link used | Chosen | Delay | Rate | Loss |
|---|---|---|---|---|
| 0.1% loss at 40 ms; 1% at 80 ms | 100; 98 | 77; 66 | 97; 93 | 11; 1 |
| A 2 ms queue; with 0.3% loss at 40 ms | 96; 92 | 53; 48 | 92; 94 | 96; 3 |
| 2.5 Gbit/s at 40 ms with a 5 ms queue | 100 | 98 | 98 | 69 |
| A policer of 2.5 Gbit/s (% dropped) | 95 (0.1) | 100 (8) | 100 (11) | 100 (0.6) |
| 8 ms of jitter, with loss | 98 | 1 | 98 | 6 |
| The route grows by 20 ms, with loss | 94 | 12 | 71 | 19 |
| Ten minutes at 200 ppm of drift | 100 | 11 | 96 | 92 |
| 400 drawn links: mean, 5th percentile, worst | 98, 89, 69 | 89, 56, 21 | 96, 86, 73 | 74, 5, 1 |
| % dropped on those; by 64 senders in one queue | 0.6; 2 | 2.5; 43 | 6.3; 63 | 0.4; 9 |

| Ours / the other's, in % of an equal share | Chosen | Delay | Rate | Loss |
|---|---|---|---|---|
| CUBIC, 100 ms queue | 89 / 111 | 1 / 200 | 53 / 147 | 105 / 95 |
| CUBIC, 20 ms | 108 / 92 | 2 / 198 | 126 / 73 | 103 / 97 |
| CUBIC, 2 ms | 92 / 101 | 100 / 16 | 162 / 21 | 98 / 98 |
| CUBIC, policer | 100 / 88 | 171 / 29 | 175 / 10 | 85 / 94 |
| CUBIC, 12 ms at 40 ms | 99 / 100 | 20 / 178 | 184 / 9 | 104 / 95 |
| Its own kind, which came first, 20 ms | 109 / 91 | 186 / 13 | 103 / 97 | 96 / 104 |
| BBR: 100 ms; 20 ms; 2 ms | 145 / 55; 95 / 105; **7** / 171 | 16 / 168; 16 / 168; 17 / 170 | 96 / 88; 99 / 88; 42 / 147 | 144 / 56; 71 / 129; 14 / 168 |

A rate model fills nearly everything and crushes CUBIC. A delay target starves. The chosen design steers by delay, learns the path's background loss
and answers only what exceeds it, and keeps a CUBIC window beside its own. That is a floor once others have squeezed it, and also a ceiling behind a policer.
Every 4 s it drains the queue and tries delay again. Single seeds in a deep queue range over about 40 points, as CUBIC's do against itself.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Take a sample's own burst out of its delay, and take jitter's floor from whole rounds. The model gained delayed acknowledgements at the same time | `loss40` 88, `jitter-loss` 75 | 99, 89 |
| Let the pace be the limit, with the window as slack, in place of pacing at 1.2 times a window | `shallow` 81, drawn 5th percentile 72 | 97, 86 |
| Let the pace follow each sample's queue, not the last round's | `fast-wan` 89 | 99 |
| Stop fast growth as soon as the latest sample passes the target | `fast-wan` 94 | 100 |
| Discount background loss at each overflow of a policer | One CUBIC beside eight of ours 34 | 93 |
| Grow by real round trips behind a policer, and by as much as the cut deserves | `fast-policer` 92 | 95 |
| End each 4 s test of a policer at its first overflow | CUBIC's share 83 | 88 |
| Yield at most half in a test, keep the least delay beside others' queues, and grow by a share until the first loss (together) | Lab, `share/100ms/1v1`, ours 20 to 49 | 44, 53, 76 |
| Send up to 1.5 ms ahead unless the queue is short | Lab, `policers`, 0.39, 0.33, 0.37 Gbit for each CPU-second | 0.56, 0.52, 0.54 |
| End a stream whose repairs are old and over four windows, and cut to a quarter under heavy loss | Failover from 60 to 2 Mbit/s: longest stalls 1.5, 2.5, 7.6, 8.0 s | 1.7 to 2.0 s five times, and 3.4 |

## What failed, and wrong guesses

- **Lowering the target after an overflow** seemed needed for short queues. One overflow of the first burst then put the target under the jitter, and a link ran at 35%. Once the pace was the limit, it gained nothing.
- **Estimating jitter from successive samples** read our own bursts as jitter. It also misses the main effect: jitter that keeps order holds a busy path at its longest delay.
- **A fixed cut to 0.85 everywhere** converged no better or worse beside CUBIC than 0.7 did. 0.7 costs 7 points alone behind a policer, so each is used where it fits.
- **Heeding every loss behind a policer** gave CUBIC 2 more points, and a lossy link 15%.
- **The model had no inner TCP, and missed three faults.** Yielding to a twentieth for half a second made the sender's queue drop, and the inner CUBIC then stayed small.
  Pacing a new leg spread the inner acknowledgements, and CUBIC left slow start at 500 of 9,000 datagrams, as HyStart would. And Linux's CUBIC grows 5% a round trip until its first loss, which RFC 9438 does not.
  Matching all 5% left the rival 56%, so it is 3%.
- **Starting with half a dead path's rate** floods a slow one. The rate now halves at each timeout.
- **Shedding only by age** kept up to 770 kB for a path of 2 Mbit/s, in 26 seeds of 100 of `TestQueueOfAFastPathDoesNotHoldUpASlowOne`. Dropping the oldest beyond a bound in bytes failed 12,
  with stalls of up to 12 s, probably because the oldest is the retransmission that TCP needs. Refusing the newest fails one: seed 43 keeps 264 kB, against a limit of 250.

## The scheduler

Figures are from `simbench`, with `--windows` unless stated.

- **Paths that work again stayed idle for 27 s** because dying lanes' rates were kept as capacities for 30 s. They are now forgotten at a failure, with windows or without.
  The worst of six seeds fell from 27.7 s to 4.8. On ten new ones the median is 3.9 s and the worst 4.5; without windows, 2.7 and 5.8.
- **A throttled port pair** never counted as policed, so the lane stayed: 25% of the ideal. The window now says when it is policed, and at what mean rate. That gives medians of 96 and 92% on two sets of ten seeds.
  **Some runs still stay for a minute** (33% and 40%). There the lane is policed, has its turn and has ready paths, and does not move. It is not the probe budget; false evidence of a shared queue is the untested guess. Without windows nothing has changed.
- Feeding the window's plateau as the lane's rate made `policers` worse, 83% against 97%: a bucket lets the plateau overshoot, so every other lane seemed slow.
  The mean between overflows, counted only just after a loss, gives a median of 101%. The worst seed gets 77%, against 87% without windows.
- Not counting repaired loss as a limit gained nothing on `main-loss` (lab: 52, 46, 48 against 49, 53, 47), and was dropped.
- Windows alone took `trunk40x2` from 93 to 99%, and the 5th percentile of `farm` from 82 to 89 and of `random` from 79 to 86. The last two were measured before the final tuning.

## Sharing on real daemons

The others' % of an equal share at 742c4b1, in the lab. Up to a fifth of the lab's packets were overdue, which overflows a 2 ms queue by itself: both sides got about 40% in 1v1.
One calm run of that case gave the others 91, and 71 with windows off.

| | 1v1 | 4v4 | 8v1 | A latecomer |
|---|---|---|---|---|
| 100 ms | 126, 148, 157 | 96, 98, 106 | 132, 108, 108 | 122, 132 |
| 20 ms | 108, 98, 106 | 106, 106, 111 | 156, 129, 114 | 86, 98, 100 |
| 2 ms | 37, 38, 38 | 59, 71, 81 | 92, 86, 99 | 73, 87 |
| Policer | 81, 99, 88 | 107, 93, 101 | 120, 128, 99 | 94, 92 |

## What is left

[A later entry](window-on-unseen-networks.md) takes up bursts of loss, BBR, deep queues and throttled port pairs, and has the present list. [The pace toward Nebula](nebula-pace-under-loss.md) has its own.
