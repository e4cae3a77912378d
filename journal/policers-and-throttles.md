# Fast policers, and throttled port pairs

Two of [the window's misses](window-misses.md). Patches are in `experiments/windows`.

## `main-policer` got 75 to 79%

The guess was that a policed window grows too slowly. Mending that gave only 3 points.
A trace of each round then showed that in about half of them nothing was waiting for the window: the inner TCP was the limit.

On a short path the sender's queue slowed TCP as soon as packets waited, so that they were sealed from the cache. That relies on the path's own queue to keep TCP's window above what the hosts' batching needs.
A policer has no queue. So a leg that has lately overflowed at under 3 ms now lets 10 ms stand at the sender, as a long or lossy path does.

Each row is six runs of 8 s on fresh seeds, on 32 quiet EPYC vCPUs. The first four rows ran in turn, and the others in turn in a second sitting.
Those also had the first fix for throttles below, and allowed the queue after any overflow at under 8 ms. That was narrowed to 3 ms, to leave `main`'s queues of 5 ms alone.
Every short path has since been given 3 ms, for the sake of `main`. [Below](#what-it-costs-elsewhere), *before* has that.

| Sender's queue | Other changes | % of capacity: mean, worst | Gbit for each CPU-second |
|---|---|---|---|
| None | | 77, 74 | 2.7 |
| None | A | 80, 78 | 2.8 |
| None | B | 75, 66 | 2.7 |
| None | A, B | 81, 78 | 2.8 |
| **10 ms** | **None, as kept** | **95, 93.5** | 2.5 |
| 10 ms | A | 98, 94 | 2.6 |
| 4 ms | A, B | 94, 86 | 2.5 |
| 10 ms | A, B | 98, 94.5 | 2.6 |
| 10 ms | A, B, C | 98, 95 | 2.6 |

- **A. Grow by the least round trip** (`least-round-trip.patch`) gains 3 points here, but fails `TestManyPolicersAreNotTakenForOne` (45%) and `TestPathsThatWorkAgainAreSoonUsed` (88%).
  On 60 seeds of `simbench wan` the 5th percentile fell from 81 to 73. Why was not traced. Dropped.
- **B. Value an untried path less** (`untried-paths.patch`), since a lane that is alone on its policer sometimes leaves it. It saved a fifth of the moves in the simulation, and gained no goodput. Dropped.
- **C. Let one lane in 3 move in a turn**, in place of one in 8 (`lanesPerTrial`). No clear gain. Dropped.
- **Add lanes when three quarters are full** (`most-lanes-full.patch`). On 90 fresh seeds of `wan` the mean was 96.7 with and without it. On 60 with policers only, it gave 95.5 against 94.7. Dropped.

What is left is the first 1 to 3 s, in which lanes that share a policer find free ones by trial.

## A throttled port pair was kept for up to 14 s

`lanelab bench throttled` passed, because it ends after four escapes. The scheduler's state showed why later ones took longer.

- **Each escape counted as a vain move.** Moves are judged against the most that the lanes have carried, and an escape only regains that. After ten, the next turn was up to 10 s away.
  A policed lane that falls to a quarter of what it carried, with no move of ours between, now ends the back-off.
- **A lane never moved to a path that seemed to share its queue.** A throttle may act on one port pair, so a throttled lane now may.

| `simbench throttled`, 30 fresh seeds | % of the ideal: median, worst | Longest time under a third of the rate |
|---|---|---|
| Before | 98, 89.5 | 9.8 s |
| The first change | 99, 55 | 42 s |
| Both, and the sender's queue | 99, 98 | 0.5 s |

An outside script throttles each UDP flow of real daemons after 40 MB, for a minute. In four runs before, the slowest 2 s had 3, 11, 2 and 1 Mbit/s of 47. In four after, they had 31, 21, 28 and 23.

## What it costs elsewhere

Real daemons on those 32 vCPUs, 05dc9cb0 against bb548381, three times in turn. The `main` cases had two fresh seeds of 7 s each time.

| Case | Before | After |
|---|---|---|
| `main-policer`, % of capacity | 87, 87, 92, 96, 87, 92 | 93, 94, 95, 89, 95, 95 |
| `main`, likewise; Gbit for each CPU-second | 99 to 100; 2.10 to 2.26 | 99 to 100; 2.02 to 2.31 |
| `shallow`; `policers` | 98 to 99; 102 | 97 to 99; 102 |
| `share/policer/4v4`, the others' % of an equal share | 91, 92, 96 | 92, 97, 98 |
| `share/2ms/4v4`, likewise | 101, 95, 101 | **87, 87, 95** |

So others in a 2 ms queue lose about 9 points, and stay above the 80 asked.

In `simbench`, before short paths had their 3 ms, as the mean and worst % of the ideal, with each seed counted as at most 105.

| Case | Seeds | Before | After |
|---|---|---|---|
| `wan` | 48 | 97.1, 60 | 97.3, 60 |
| `random` | 48 | 99.1, 74 | 99.0, 74 |
| `policers` | 18 | 96.8, 77.5 | 96.7, 77 |
| `near-policers` | 18 | 92.7, 80 | 93.1, 78.5 |
| `recovery` | 24 | 93.2, 87.5 | 93.4, 87.5 |

Before and after, `recovery` is back to 95% in 4.0 s by the median, and at worst in 6.0, which misses its 5 s.

The simulation shows neither the fault of `main-policer` nor its cure, and the worst drawn networks are as they were. Two of those were traced, and not mended:

- `wan` seed 2053 has two unequal policers. A lane leaves the slower for the one that the other lane has, and then tries new paths in place of going back.
- In seed 2040, at 100 ms, a leg overflows its policer as it starts, and then grows by about 1% a round trip, or not at all.
