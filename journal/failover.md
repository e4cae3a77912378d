# Failing over before TCP gives up on us

This design has been replaced: see [one model for paths](path-model.md).

## The problem

Lanes left a dead path in about 150 ms, and yet `lanelab chaos` broke the 3 s promise in four runs of four. TCP stalled for 3.0 to
7.2 s, in some cases while no UDP flow beside it lost more than 0.25 s.

A lane was found dead only by losing a packet on it. A TCP flow that is backing off sends one packet per timeout, so it paid a
doubling for each dead lane that it met: its own, its acknowledgements', the base that it fell back to on turning light, and any
pair that the search had chosen since. The fourth loss is the 3 s stall. The search made it worse, because a path that flaps
is empty whenever it is up, and so looks the best.

That was a guess until `sim.Stream` reproduced it. A Stream is TCP's back-off and nothing else.

## What we do

| Rule | Where |
|---|---|
| When a lane fails its check, every lane that is not delivering joins the repair | `repair.go` |
| For 3 s after a sign of trouble, idle lanes get a small probe about every 150 ms. An urgent probe starts this at the peer too | `vigil.go` |
| A pair left for dead is probed beside all candidates. While it answers, the search takes only pairs that answered while it was silent | `fallen.go` |
| The round trip behind the timeouts may only double, plus 50 ms, in 100 ms. Lost reports do not lengthen it | `link.go`, `health.go` |

We chose the witness over a hold-down of all moves by choice, which was not built. A hold-down also stops the search while a path
stays dead, which is when it is most needed. The witness costs nothing then, since it stays silent.

## Figures

`go test ./internal/sim -run 'TCPResumes|TCPIsNot|SYNGets|PauseDoes|HeavyFlows' -sim.seeds 200`. A flapping path is down for 700 ms of each second.
Cells are the median and worst stall in ms, and in brackets the seeds that stalled for 3 s.

| Fault | Before | After |
|---|---|---|
| Three of eight paths die, UDP | 142, 552 | 140, 200 |
| One path dies, TCP | 207, 641 | 207, 207 |
| The same soon after a pause | 207, 645 | 207, 616 |
| Flapping | 615, 719 | 206, 630 |
| Flapping, then another dies | 1468, 8001 (60) | 620, 648 |
| Flapping, then another loses 30% | 1438, 7383 (39) | 207, 1468 |
| Two flapping | 3108, 8030 (109) | 620, 648 |
| A SYN meets a flapping path | 1010, over 2900 (17) | 1010, 1010 |
| One path dies, TCP, stock peer | 1439, 1465 | 631, 645 |

## What went wrong on the way

- **The first timeouts** were a 60 ms stall slack, 20 and 50 ms of patience for the check and the repair, and twice the round trip
  on each. One trial stalled TCP for 648 ms.
- **Saturation got healthy lanes declared dead.** Reports queued behind data, and the round trip was learnt only from probes. So echoes
  now carry progress, and data is timed too.
- **Timing the data then caused the slow failovers.** With several paths dead, reports were lost, and the wait for one passed for a
  long round trip, which three timeouts in a row multiplied. We had blamed repairs queueing behind each other, but repairing all
  lanes at once left 16 seeds of 100 over 250 ms. Counting only the delay that the previous report proves left none of 200.
- **A SYN can be in step with a flap.** Lost at the end of a down phase, it raised a check that passed, and its retries came whole
  seconds later. So a lane that lost data starts a vigil even when it is acquitted. One seed of 100 still failed while a vigil
  needed data to go on, as the peer had seen none yet.
- **Every dead lane as a witness.** Seven lanes on one path filled the table, and pushed out the witness of the path that flapped.
- **Lossy paths hid behind the test for size.** The first loss set off a check of two probes, whose passing put off the test of 16
  for 250 ms. And an idle base stayed on the lossy path. 10 seeds of 200 ended with a flow on it, and now 2 do.

## A stock peer

`stock-failover.md` has the method. Its timers gave about 1 s, which is in time for TCP's third retry only if TCP's timeout is at
its least. The test that counts false moves is a minute of 20% overload into a 400 ms queue.

| Pause between tests, retry, patience | Seeds with a false move |
|---|---|
| 250 ms, 40 ms, 500 ms + 3 × the slowest answer + 300 ms while the peer is heard | 0 of 400 |
| 100 ms, 15 ms, 200 ms + 3 × + 100 ms | 3 of 400, and too many tests |
| 150 ms after the last reply, first retry after two round trips | 24 of 400 |
| The same with the first retry within 75 ms, and 2 × | 2 of 400 |
| The same with 3 × (as built) | 0 of 400 |

Test replies are empty, so with requests on a short period each seemed to be answered at once, by the reply to an older one. Waiting
for the replies to end gave true times, but then one lost request used up the patience before it was repeated.

## What is left

One packet lost while TCP is already backed off costs the whole of its next timeout. In one chaos run a partition ended, a path
died a second later, and the 0.22 s failover took the retry that was due at 3.2 s. TCP then waited 3.4 s more. Only a tunnel that
retransmits could prevent that. It now does, for one datagram of each flow: see [long timeouts](long-timeouts.md).

## A close that met a dead path

`TestFailoverFromABadPath` failed once with a second gap, of 1.1 s, 4 s after the path died. Both ends had begun a handshake at once. One
message 1 was late, so only its sender saw the two as crossed, and each end sent on a different tunnel. That is harmless until the
lower address closes its spare. But a spare is not repaired, so the close took the dead path, and the peer went on sending to an index that was gone.

No rule can make the ends always judge alike, since each knows only its own times. So the close now takes the primary's path, and is repeated
up to three times while data still arrives. In simulation the gap went from 0.7–1.0 s to under 0.25 s, with no third handshake.

## A light flow on a lossy path

The simulation's `TestHeavyFlowsLeaveADeadOrLossyPath` failed its 30% loss case in 2 seeds of 600. No promise was broken there. The heavy flows had
left within 0.5 s. The test then paused them, which after 120 ms makes them light, and they came back to an idle base that was still on a lossy path.

But in one seed the base had moved twice and was lossy yet. A candidate had to answer four probes, which a pair that loses 30% does one time in four.
So a flow of 50 packets a second was timed, with the base's path and two more of the eight losing 30%, over 12,000 seeds:

| Probes for a light base's candidates | Median time to the last loss | 99th percentile | Worst | Over 2 s | Over 3 s |
|---|---|---|---|---|---|
| 4 | 0.56 s | 1.70 s | 3.60 s | 54 | 4 |
| 12 (as built) | 0.50 s | 1.50 s | 2.72 s | 11 | 0 |

Lanes with transfers keep four, since their own data shows loss at once, and full-size probes add to a queue. An idle base can still sit on a lossy path,
as it did in the other seed, so the old test can still fail by chance.
