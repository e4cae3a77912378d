# A crowd's paths are judged by its trunk

**Problem.** With two of eight paths at a tenth of their rate, a night's scenes took 3 to 6 times the limit, where those paths account for 1.29. Two simulated tests of a busy server also failed on a few seeds in a hundred.
[The budget](trunks.md) knew the trunk's queue and loss, but each leg still judged its own path from a few trains, by the tests and searches of a lone pair.

**Decision.** Under a budget, a leg is held against its trunk. The trunk's loss goes to each leg, and to senders in the grant. A leg that keeps losing much more moves at once, with no test, search or proof. Its next trains judge the new path.

Times are the last job's, over a limit that ignores slow paths. *Half size* is `experiments/simnight --hosts 450 --mbit 50 --length 8s`. The seeds in the first three sections were tuned on.

## What probes cost

Probes sent by all hosts in one phase, at half size, on one seed. Each has an echo too.

| | Before | A sum of excess loss gates the test | The rest of "excuses" | With the new moves |
|---|---|---|---|---|
| Scenes | 12,000 | 11,200 | 10,800 | 10,500 |
| Frames | 18,000 | 17,000 | 8,700 | 8,400 |
| Two slow paths, scenes | 25,100 | 21,500 | 17,800 | 22,200 |
| A dead path | 18,700 | 18,800 | 16,800 | 18,000 |
| Half are Nebulas | 93,100 | 53,700 | 14,800 | 14,700 |
| Queues of 2 ms | 513,600 | 97,200 | 12,600 | 20,400 |
| Moves for loss there, on sound paths | 3,939 | 459 | 2 | 15 |

The excuses came together: what was lost as the crowd gathered does not count, a lossy verdict no longer has every idle lane tested, and probes too may lose what the trunk does.
Of the 10,500 that are left, 4,000 are searches, most of them when a job ends and its silence is looked into. 2,700 are surveys before and after the crowd, and 2,900 are for moves.

## Why lanes stayed on slow paths

| Cause | How it showed | What its cure gained alone |
|---|---|---|
| Any verdict of loss stopped all moves for 10 s, and a slow path gives such verdicts all the time | 806 of 806 moves were refused | With the gate above: scenes 2.11 to 1.53, frames 1.85 to 1.51 (one seed) |
| Only lanes with heavy flows moved. A slow base kept its streams under the rate that makes them heavy | On real daemons, a base lost 400 datagrams and never moved. Jobs stalled for 13 s | 58 hosts that wait 10 ms for a core: 2.09–3.02 to 1.89–2.06. Real scenes 3.71 to 1.74, with the next row (one run) |
| A slow path's queue holds less than a train | Every train lost its end, at any rate | Shorter trains below a weight of 0.7: frames 1.51–1.71 to 1.55–1.69, and up to 3 points more of the trunk. Weak |
| The quickest of four choices is the path that others have left | One host took a slow path seven times in a row | One choice while any path is lossy. No clear change in the median of eight seeds |

## The two tests

`TestBusyServerFillsItsPathsWithLittleControl` wants every path 95% full. Weights had drifted to a mean of 1.3 together, so only one lane in ten counted as below 1, and 13 moved in 4 s. A path that hashing had given 5 lanes of 100 stayed at 89%.
Weights are now held against their mean. That alone would have had 90 lanes a second explore at full size, so a lane explores once in 1.5 MB. Senders under grants do not know the mean, and are as before.
It had failed on 4 seeds of 80 with the excuses alone, though on none of 60 before them. At dcfdc19b it fails on 1 of 60, with a path at 94%, and the lossy case on none.

`TestBusyServersClientsLeaveFaultyPaths/lossy` is in [its own entry](bugs/crowd-leaves-a-lossy-path-late.md). These designs were tried for it:

| Design | Seeds that failed |
|---|---|
| Before | 2 of 60 |
| The sum gates the old test, and moves go on with a proof of 36 probes | 13 of 80 |
| A lossy leg moves by that proof | 19 of 60 |
| It moves with no proof | 5 of 60: it went to and fro between two lossy paths |
| That, with no return to the last six, and no proof for a weight under 0.4 either | Over 40 of 80 |
| **That, with the proof for low weights** | 0 of 80 |

## Wrong guesses

- **That a long proof makes a move safe.** A quarter of the clients answered by a lossy path too, so no path could pass, and the proofs used up the host's budget for probes.
- **That slow paths' loss was why the budget fell** when hosts wait 30 ms for a core. Leaving out the legs that lose most changed nothing (2.04–3.07 against 2.10–2.43). With no slow path those scenes take 1.70 to 1.99.
- **That a quicker verdict would help:** two bad trains in place of four gave 2.10–2.43 against 2.10–2.50.

## Real daemons

`lanelab night --sites 2 --hosts 120 --mbit 25 --length 6s`, on four cores of a busy VM, with Go's cipher. 5dee59b1 and this design took turns on fresh seeds. No run had a failure. **Nothing here was run at 900 hosts.**

| | Scenes, before | After | Frames, before | After |
|---|---|---|---|---|
| Two slow paths, 2 ms | 3.55, 3.76, 4.33 | 2.60, 2.03, 1.92 | 1.99, 2.63, 1.93 | 1.70, 1.72, 2.00 |
| Its longest stall, s | 13.0, 18.1, 18.9 | 4.9, 4.9, 8.9 | 1.4, 2.4, 1.4 | 2.2, 1.4, 2.1 |
| Its jobs that stalled for 3 s, of 116 | 8, 20, 13 | 8, 5, 3 | 0 | 0 |
| No fault, 20 ms | 1.41, 1.30, 1.31 | 1.40, 1.40, 1.20 | 1.46, 1.39, 1.40 | 1.26, 1.60, 1.25 |
| No fault, 2 ms | 1.41, 1.33 | 1.38, 1.30 | 1.26, 1.27 | 1.25, 1.29 |
| Half on Nebula and a path dead, 20 ms | 1.41, 1.39 | 1.61, 1.32 | 1.61, 1.33 | 1.35, 1.40 |

Merged with the changes to uploads' openings, the first two seeds with slow paths took 4.28 and 2.26 in scenes, and 2.43 and 1.95 in frames. In the first, one job ended at 23.6 s, and the next at 13.4. So [the stragglers](#what-is-left) can still cost as much as before.

With no fault, one job stalled in this design's five nights, for 4.3 s, and none in 5dee59b1's. It was not traced.

In the simulation the calls' slowest 1% got worse beside slow paths, from 64–101 ms to about 150, perhaps because a base now moves, and may land on one.

## Nebulas, and BBR

With half of the hosts on Nebula and a path dead, the simulated night at half size already took 1.17 to 1.26 and 1.15 to 1.22. The trunk is full throughout, and drops 6 to 9%. So what is above that on real daemons is not the choice of paths. Nebula's transfers were left outside the budget.

Beside 8 BBR transfers on 8 x 25 Mbit/s, a bout that lost 25% of what it sent raised its rate only from 60 to 68 Mbit/s. BBR kept 86 to 127, where it keeps 59 to 71 beside plain TCP. No bid that the budget may make wins that back.
The last job took 2.2 to 5.7 times the limit, against 3.1 to 6.6 with no tunnel (four seeds).

## Other crowds

In the simulation, four seeds each, on 8 x 25 Mbit/s. There is no cliff where trains begin at 20 peers, or a budget at 16.

| Render hosts | Scenes | No tunnel | Frames | No tunnel |
|---|---|---|---|---|
| 1 | 2.34–2.44 | 2.53–3.27 | 4.23–5.68 | 4.12–8.08 |
| 4 | 1.28–1.67 | 1.46–2.15 | 1.49–2.59 | 2.33–2.97 |
| 8 | 1.31–1.45 | 1.44–2.51 | 1.54–1.72 | 1.83–2.32 |
| 12 | 1.13–1.18 | 1.09–1.34 | 1.27–1.57 | 1.65–2.37 |
| 15 | 1.15–1.21 | 1.19–1.34 | 1.30–1.53 | 1.74–2.78 |
| 18 | 1.19–1.47 | 1.19–1.75 | 1.35–1.66 | 1.29–1.88 |
| 23 | 1.20–1.34 | 1.15–1.37 | 1.42–1.56 | 1.54–1.81 |
| 33 | 1.17–1.36 | 1.14–1.57 | 1.40–1.55 | 1.47–2.34 |

Two seeds each:

| | Scenes | Frames | Dropped, % |
|---|---|---|---|
| 148 hosts, queues of 2 ms | 1.41–1.45 | 1.30–1.44 | 9–11 |
| The same with no tunnel | 1.82 | 1.37–1.52 | 10 |
| A LAN: 8 x 400 Mbit/s at 0.2 ms, queues of 0.5 ms, a limit of 1 s | 1.28–1.31 | 1.52 | 8–11 |
| The same with no tunnel | 3.16–3.28 | 5.85–6.00 | 11–12 |
| 58 hosts through a relay in the filer's site (`--relayed`) | 1.37–1.39 | 1.52–1.60 | 4–7 |
| That, with a dead path | 1.41–1.43 | 1.37–1.44 | 4–7 |
| That, with two slow ones | 1.79–1.85 | 1.80–1.96 | 4–6 |

A crowd behind a gateway was not run.

## What is left

- **A transfer that is on a slow path as the crowd ends may stay there.** On 2.5 Mbit/s, with a host that waits 30 ms for a core, its window held 45 kB/s for 10 s. That makes no queue for the survey to see, and the survey does not know what the lane carried under the budget. One of eight simulated frames took 5.25 so. Counting any full lane at a quarter of the best as held back did not mend it.
- **A connection that has waited behind a slow path may then wait for TCP's timer.** On real daemons such stalls of 4 to 12 s begin just as its lane moves, with three or four segments resent. We suspect that its queue dropped a last segment while its round trips were seconds long.
- **Nothing tells a slow path before a train is on it.** A burst of four long probes would, for the price of a long proof. It was not built.
- **Which port pairs of different peers share a path** is still unknown, so each tunnel finds a dead path itself: about 5,000 probes for 170 lanes.
- **A bout can take an urgent upload's share.** `TestAnUrgentTransferInACrowdGetsWhatItWouldAlone` wants 75% of a path, and gets 63 to 309 on 30 seeds, one of them under 75. In one trace a bout began, and the urgent host's share halved. Shortening an urgent leg's trains had put a second seed under it, so those stay whole.
- **A slow client's upload once fell to 13 kB/s**, in `TestSlowClientNeitherStarvesNorSlowsItsCrowd` on a trial merge. It was not traced. At dcfdc19b the least of 140 runs is 118.
