# Open: a lossy path with jitter shows as full

> **Open: status misleads.** A lossy path with jitter can show as full, so that its loss is not named.

**Found by** a model, as the counter-case for [another fix](overrun-buffer-passes-for-loss.md).

**How it shows.** `check-verdict-loss`, with 5 ms of jitter added, said `paths_full` in 20 verdicts of 20. With no jitter it names the loss.
In the simulation, at default settings, one transfer on a path of 50 Mbit/s with 8% loss and 1 to 5 ms of jitter ran at 0.6 to 27 Mbit/s. Its lane showed as full in 92 to 100 readings of 100, and a full lane's loss is not reported.

**Cause.** A queue stands if the mean delay above the least is twice its mean deviation. Evenly spread jitter has just that ratio, and more if it keeps the order. One such sight makes a lane full for 2 s.

**Tried,** for status alone. Each cell is the range over its cases, of the readings in 100 that showed a full lane.

| Rule | 6 lossy paths, with windows | 6 without | 16 paths that one transfer fills |
|---|---|---|---|
| As it is | 92 to 100 | 47 to 100 | 74 to 100 |
| A lane with a window is full only if that meets a queue too | 18 to 99 | no change | 74 to 100, and one fell from 100 to 88 |
| The same, only from 2% loss | 18 to 99 | no change | no change |
| The queue must be four deviations | 63 to 100 | 45 to 87 | 0 to 100 |

None separates the two. From 3 ms the window takes such jitter for a queue too.
An idea that was not built is to compare with the delay of the same path while nothing is sent on it.

**Fix, in part.** A lane whose window has [proved its path's own loss](../loss-by-trial.md) does not show as full. Until then it still can, as when TCP is too slow to fill the window, or with windows off.

**Test.** `TestALossyPathWithJitterIsNotFull` is an expected failure, now in one seed of three.
