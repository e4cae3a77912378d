# One path model for Nebula peers

The trains and the gauge described here have been replaced: see [labelled probes for Nebula](nebula-probes.md).

This replaced the designs of [stock failover](stock-failover.md), [stock stalls](stock-stalls.md), [the roll call](roll-call.md), the rate of [stock pacing](stock-pacing.md),
and mesh's part of [overload](overload.md). The code is `internal/compat`, driven by `mesh/nebula_paths.go`.

## The problem

A tunnel to Nebula stayed on a flapping path, and on one that dropped our long datagrams unless TCP gave it away. Inner TCP moved healthy tunnels and set the pace of
all flows. No loss was counted. Each ping drew about seven tests. And mesh had its own round-trip estimator, back-offs and ration beside those of the lanes.

## What Nebula lets us measure

Read in the source of 1.6.1, 1.9.5, 1.10.3 and 1.11.1.

| Probe | Answer | Verdict |
|---|---|---|
| An empty test request | A reply with nothing to match it by. The peer roams | Used on the path in use. Replies are counted in trains |
| A test of 1 to 16 bytes | Its length comes back in every release, which would label it | Not used: no Nebula sends one |
| A longer test | 1.10 and older seal the reply over the request, and Go panics at the overlap. 1.11 cannot be told from 1.10 | Never |
| A long test *reply* | None | Proves nothing |
| A long message and an empty test under one counter | The test is refused if the other came | Never: it reuses a nonce |
| A knock: any type, any length, an unknown index | A recv_error that copies the index. No roam, and nothing is decrypted | The labelled probe, and the padded one. It is typed as a lighthouse message, since data would look like a second tunnel |

So knocks go through `path.Probes`, and candidates have `path.Path`'s states and hold-down. The round trip, the search's rounds, the back-offs and the budget are package path's too.
The evidence against the path in use is compat's own. By calculation, path's thresholds would move a healthy tunnel with 1% loss about once in five minutes, as tests
cross the network twice. That is cheap for a lane, but here each move costs a skip.

Nothing makes Nebula send a long datagram. A narrow way back shows only in its counter, and no candidate can be checked for it: with 8 paths, one such move in 8 lands there again.

## Each mechanism alone

Each row is the simulation with one thing taken out, on 60 seeds a case that nothing was tuned to. Times are the median and 95th percentile, in ms. "Left" is how long
a sick path keeps the tunnel, and a failure is over 3 s. The burst is `TestBurstLeavesNoLastingQueue`, whose hub can carry 12,500 datagrams. A path *blinks* when it is down for 30 to 100 ms and up for 50 to 200.

| Mechanism | Case | With | Without |
|---|---|---|---|
| Full trains after a lost test | Blinking or 30% loss, way there | Left in 970, 1,890; 1 of 360 fails | 138 fail |
| Counter gaps count as loss | The same, way back | 470, 670 | 920, 1,800 |
| Long knocks | Narrow way there | 830, 1,130 | All fail |
| Gaps with no long datagram | Narrow way back | 370, 440 | Half fail |
| Tests go on for 1.5 s after busy data | Blinking or narrow | 0 of 480 fail | 5 |
| One more test after light data | TCP starts on a narrow way back | Stall of 3.1 s | Never resumes |
| A moved tunnel starts under suspicion | Two paths, one sick | 12 of 120 fail | 37 |
| Three finalists | The first to answer loses 40% | 1 of 60 lands there | 17 |
| A queue that the tunnel fills excuses loss | Saturated, 50 and 400 ms queues | 0 of 120 move | All |
| That excuse lasts two trains | The same | 0 | 18 |
| Tests do not slow down in such a queue | The same | 4 | 12 |
| No excuse without a rise in rate | Blinking, and 25 ms longer | 1 of 240 fails | 128 |
| One lost test starts a train only once in 10 s | 1% loss, at most 150 tests in 13 s | 1 of 60 over | 13 |
| Moves for loss rest | 10% loss on every path | At most 4 moves a minute | More, in every seed |
| An old round trip is forgotten on waking | A queue before an idle time | Stall of 920, 940 | 2,580, 3,260 |
| A queue that has gone is forgotten at once | The same, with no idle time | 380, 940 | 1,580, 2,560 |
| Tests to a silent peer slow down | Burst | 10,979 datagrams | 12,452 |
| A late knock teaches the round trip | Burst | 10,979 | 11,978 |
| Searches are narrow while over 8 peers are silent | Burst | 10,983 | 12,166 |
| So are a responder's detours, while over 8 wait | Burst | 10,979 | 12,071 |
| Doubt starts no handshake while over 8 run | Burst | 10,979 | 11,374 |
| Knocks before tests | Burst | 10,979 | 12,165 |
| A dozen knocks before a return | The listen port's way back is dead | No stall over 100 ms | One in every seed |
| A stranded peer is searched for at once | The same, and no knock is answered | Stall at a try, 190 | 460 |
| Idle tunnels are tested after a failure | 50 idle peers | 0 of 120 fail | All |
| A spare is tested until it follows | Its first tests are lost | 0 of 60 fail | All |
| Answered data stands in for tests | 100 pings | Under 220 datagrams | 525 |

Five more had been added while tuning, gained nothing alone, and were deleted: excusing a train when no path answered, three times the last chances in a full queue,
pausing long knocks while tests are lost, extra tests between a search's rounds, and fewer detours for a handshake begun in doubt (2% in the burst).

**The budget did not replace the ration.** It holds 3,500 small probes, and a hub whose own queue silences 60 peers is sunk by 1,500. Three of the rows above are the old
ration's idea, as three comparisons with one constant, and no mode that must end.

## Outages

Median and worst of 100 seeds in ms, on 8 paths and a round trip of 2 ms (`TestOutage`).

| Dead paths, there and back | Before | Now | Now, if no knock is answered |
|---|---|---|---|
| 1, 1 | 286, 417 | 300, 370 | 420, 520 |
| 4, 4 | 351, 680 | 330, 610 | 420, 760 |
| 7, 0 | 571, 777 | 370, 970 | 450, 970 |
| 0, 7 | 476, 669 | 370, 950 | 510, 950 |

On real daemons `lanelab bench dead-stock` gave a UDP gap of 315 ms (291 to 354), and `70a696f` 328 (309 to 338), over 3 seeds.

## Light traffic

Datagrams on the wire for 63 pings, a second apart, with Nebula 1.11.1. Between two Nebulas there are 126.

| | `70a696f` | Now |
|---|---|---|
| We ping | 1,074 | 132 |
| We are pinged | 1,076 | 246 |

Data that comes within a round trip of ours, and not otherwise, is almost surely its answer. Two flows that only happen to keep that rhythm would hide a dead way there, so every 21st is tested anyway.
A host that only *answers* pings has no such evidence. It keeps its test a second, since the promise comes before the count.

## The pace

The rate used to fall when inner TCP resent, so 5% loss on one flow beyond the peer slowed all flows. Tests wait in the same socket as data, so their loss is evidence of its overflow,
whatever the inner protocol. Above 30,000 datagrams a second, trains run back to back with a test each millisecond.

All figures are from a machine with a load average of 50 to 170 on 32 cores, so only those of one row compare, and a row's own range is a third of its value.
Each cell is the median of 3 seeds: Gbit/s, % resent, and the longest stall in ms.

| To Nebula 1.11.1 | Now | Unpaced | `70a696f` | Nebula as the sender | The rival |
|---|---|---|---|---|---|
| Tuned, 8 CUBIC transfers | 0.99 | 1.03 | 0.80 | 0.55 | 0.73 |
| Untuned, 8 CUBIC | 0.54, 3.3, 233 | 0.38, 3.5, 265 | 0.35, 2.8, 220 | 0.31, 3.3, 247 | |
| Untuned, 8 BBR | 0.82, 4.0, 214 | 0.88, 21, 3,127 | 0.68, 0.7, 53 | 0.63, 19, 680 | |
| Untuned, 1 CUBIC at 20 ms | 0.10, 1.1, 45 | 0.055, 1.0, 46 | 0.11, 0.5, 45 | 0.12, 1.3, 45 | |

That is a trade. An untuned peer gets more than `70a696f` sent it, and loses more of it, though no more than from a Nebula. A test a millisecond is a far coarser
measure than every resent segment was, and the floor is higher. `c2ccb39` has the lower floor.

| Option | Result | Verdict |
|---|---|---|
| Trains only while the pacer holds data back | The rate rose past the sender's and never came down: 3.06% resent and stalls of 640 ms, as unpaced | It now falls from what was really sent |
| A floor of 40,000, as before | 82 to 86% of a Nebula sender with CUBIC, whether a loss cut 5% or 15%. A peer that is short of CPU loses at any rate | A floor of 60,000: 135% |
| Spreading bursts, with no evidence of loss | BBR resent 22% and stalled for 1.07 s, against 13% and 0.49 s, at the same speed | Evidence stays |

## What went wrong

- **The old outage tests were deleted with the old package.** A review asked for them back, and they failed: with most paths dead, a peer not yet known to answer knocks got two ports a round, and
  some seeds took over 2.5 s. That width had been chosen to pass the burst.
- **Retries without jitter.** A slip in one expression locked them to a sender's period, and 6 seeds in 100 left a saturated path. The first design had made the same mistake.
- **A constant delay was taken for a queue,** which excused a blinking path after a change of route. The chaos check found that, and also that a queue on the way back excused lost long knocks.
- **Expected to shrink, and did not.** The old watch, ration, estimator, knock and roll call were about 1,100 lines, and compat is 1,200. It does more, and the part that guesses at unlabelled replies did not get simpler.

## Limits

- The way there is sampled seven times a second. About 1 seed in 100 stays on a path with 30% loss for over 3 s, having drawn 15 answered tests in a row.
- A blinking path passes a dozen knocks about once in 100 tries, and is then left again.
- A saturated 400 ms queue is left, needlessly, in about 3 seeds of 100.
- The loss of our own datagrams is an estimate from tests. Only the peer's is counted exactly.

## A rest that outlasted the promise

Moves for loss rested, for up to 30 s, so that a network that is lossy everywhere drew few. Each simulated case had one fault, and passed. In `lanelab chaos` with real clients, congestion
and earlier faults had nearly always used the rest up, and the tunnel then stayed on a 30% path for the whole fault: 70 findings in 16 minutes, with TCP stalls of up to 11.5 s.

A cap on the rest would have moved such a tunnel every 2 s for ever. Instead the rest now raises the tolerance by twice the loss of the last 10 s, as the lanes' does, and a path that is far worse is still left.
`TestDegradedPathIsLeftWhileMovesForLossRest` failed on 20 seeds of 20 before, and on none of 40 after. Counting only lost tests as the usual loss gave 563 moves in 5 minutes where every path is narrow, so counter gaps count too.
