# The verdict called nearly idle paths full

**Found by** the `clients` tester, a model: `check-verdict-loss`.

**How it showed.** With `lanes.windows: false`, loss of 0.3% held eight transfers to a twentieth of their paths. 3 verdicts of 16 were `paths_full`.

**Cause.** The delay of paths of 40 ms wandered by up to 1.8 ms. That stood out from their jitter for a quarter of the time, so it passed for a lasting queue, which rules loss out.

**Fix** (`lanes/lane.go`). A queue under a twentieth of the round trip does not count as lasting, unless a window or marks keep it short. Loss was then named in 32 verdicts of 32. Only status uses the figure.

**A wrong guess** was that `doctor` let passing queues through as full. The wrong verdicts had 5 or 6 bottlenecks, so the fault lay in the measure.

**Limit.** The script's control, with no planted loss, fails on three cores: `path_loss` was in 8 verdicts of 24, and in 3 of 16 with 0.2.0. That is too few to tell whether the fix adds any.
Those that were read had measured a loss of 0.003 to 0.017%, and said that it is not known whether the path is faulty or full.

It did so again in 7 verdicts of 32, on busy cores. That loss is real: CUBIC overruns a buffer of half a round trip, and then runs at 50 to 85% of the path for seconds, with no queue. So the queues do not count as lasting.
A lane could count as full for as long as its last loss came with a queue and its rate stays near what it was then. That was [tried, and not kept](overrun-buffer-passes-for-loss.md).

**Test.** `TestWanderingDelayOnLongPathsIsNoBottleneck`.
