# One judge of queues

## The problem

Four estimators said whether a path had a queue, and they disagreed: `RTT.Queued` (5 ms above the least round trip), `Delay.Standing` (twice the mean deviation), the window's `pathQueue`, and `compat`'s `load` with `plateau`.
Only the window's learnt a floor for jitter, and that failed from 10 ms up. One transfer on 100 Mbit/s at 30 ms, with 20 ms of jitter that keeps the order, got 20 to 98% of the path on real daemons. No tunnel gets 95 to 104.

Such jitter has no one delay. A datagram waits for the slowest of those before it, so the mean is half the jitter on an idle path and nearly all of it on a busy one.
A floor that is learnt at a low rate makes every higher rate look queued. The window then holds its "queue" at the target, on a path that is empty.

## The design

`judge.Queue` keeps a floor, as the window did, and a ceiling that the jitter could reach. Between them its verdict is *unknown*, and a window goes on growing. That growth is the trial.
If the path delivers an eighth more, the delay before was its own, and the floor rises to it. If the delay passes the ceiling, the trial is over until the next epoch, and all above the floor is a queue.

## What was tried

`go run ./experiments/windows -seed 100 -seeds 20`, in % of the link: the mean, and the worst seed. *Eight legs* is the queue that eight legs keep on one clean link with room for 100 ms. It is 4 ms or 80 in each seed, so the mean counts how often they take each other for TCP.

| Design | 20 ms of jitter | At 600 Mbit/s | Eight legs, ms | One CUBIC's share, 4 against 4 |
|---|---|---|---|---|
| Before | 68, 9 | | 36 | 110 |
| Raise the floor by three scatters, less 2 ms | 84, 60 | | | |
| The same, and keep no floor from the first 16 samples. It doubled the queue on clean links | 94, 80 | | | |
| A ceiling of four scatters, and the trial | 96, 82 | | 78 | 84 |
| Measure jitter by reversals, since a ramp is no jitter | 97, 81 | | 84 | 106 |
| No ceiling: a margin from the calmest reversals, and the trial | 99, 97 | 77, 10 | 59 | 106 |
| Reversals between intervals that allow for a sample's own burst | 88, 43 | 55, 2 | 44 | 107 |
| Reversals of the raw delay, and only a ceiling. It keeps twice the queue under jitter, and drops twice as much | 100, 99 | 97, 60 | 44 | |
| Reversals of the raw delay, the least ceiling of three epochs, and the trial | 99, 93 | 97, 52 | 55 | |
| The same, leaving out steps that a sample's own burst explains | 97, 71 | 89, 3 | 42 | |
| The ceiling is the floor and the present reach | 99, 93 | 96, 53 | 33 | |
| **That, with the latest delay at the lower rate as the floor, and no pause in growth under the ceiling** | 99, 96 | 99, 86 | 33 | |

On real daemons with 20 ms of jitter, in turn, one transfer got 101 and 100% of its path, and with e3a2b90a 34 and 91. Six later runs had 100 or 101.

## The other three

Only windows read the judge's verdict. These still do not:

| Estimator | Its samples | What it decides |
|---|---|---|
| `path.RTT.Queued` | Probes' round trips, 5 ms above the least | Whether loss is a fault (`path`, `lanes/failover.go`, `lanes/uplinks.go`, `compat`), and whether UDP overruns its path |
| `path.Delay.Standing` | One-way delays of reports and probes, against their deviation | Whether a lane with no window is full, and whether two paths are apart (`schedule`) |
| `trunk`'s `gauge` | The mean delay of all a trunk's trains, above the judge's `Least` | The budget. It steers a mean over many paths, where the judge asks whether one path's shortest delay stands |
| `compat`'s `load` and `plateau` | A Nebula's tests | Whether its path is filling, or has become longer |

`experiments/windows/one-judge-everywhere.patch` moves `RTT.Queued`, `Delay.Standing` and `compat`'s comparisons to it, with each probe as a round. A lane's window settles what its probes leave unknown.
The tests of `path`, `schedule` and `compat` pass with it, and `lossy-link-is-kept-at-40-ms` did not show in one run, as bounded round trips no longer count.
But a burst then leaves fewer lanes full (`TestOnlyLastingQueuesAreBottlenecks`), `TestLightFlowsStayOnTheirPathsWhileACoreStalls` sees other moves, and one seed of striping filled 4.7 paths of the 5 that it must. None was traced.
Probes are so sparse that a real queue's swings look like jitter, so their verdict is often unknown.

The patch was later measured on 16 fresh seeds of each case, at 51e814b6. These are the median and the worst, in % of the ideal:

| `simbench` | As it is | One judge |
|---|---|---|
| `random` | 101.7, 76 | 101.6, 77 |
| `wan` | 99.7, 81 | 99.4, 81 |
| `rough` | 100.4, 65 | 100.3, 65 |
| `jitter`, `unequal`, `calls` | 102.6, 102.7, 102.5 | The same, within 0.1 |
| `trunk40` | 101.2, 94 | 101.0, 88 |
| `rough/rates` | 111.9, 103 | 111.1, 97 |
| `1/random` | 102.5, 61 | 101.7, 68 |

No median gains, the code grows by 31 lines, and failover's verdicts would change with three tests untraced. It nearly halves the worst share of control traffic in `random` and `rough`. So it stays out: the judge needs many samples in a round trip, and these callers have one in many round trips.

## Wrong guesses

- **The scatter seemed to measure jitter.** Most of it was our own doing. The window takes a sample's burst out of its delay at the leg's pace, which on a shared link is several times too much. The raw delay there is smooth.
- **The first rounds seemed the best for a floor,** as the path is empty then. They have one or two samples, and a sample that is a new minimum shows no delay at all. The worst seeds all had such a floor.
- **Four guards on the trial** were tried against the eight legs' queue: a reach that follows the present scatter, taking the round's shortest delay for its mean, a larger allowance for bursts, and asking that the delay be level. None moved it, since the cause was the scatter.

With a scatter that began as a plain mean, two pairs on two paths kept choosing the same one in 2 seeds of 500, against none, and one was a seed of `TestPairsWithOneTransferEachFillASharedFabric`.
The trace showed both moving at the same moment four times, with right verdicts, so that looks like chance. The scatter begins from zero again, as it had.

A latecomer at 40 ms beside four legs got 58% of its share over 60 seeds before, and 56 after, while its test asks 60 of five. One datagram more for each leg on a long path gives 67.
That cost rivals in a 5 ms queue 19 points, until it was left out after an overflow.
