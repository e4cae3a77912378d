# Open: with no lane windows, a path that TCP overruns can show as lossy

> **Open: status misleads.** With no lane windows, a path that TCP overruns can show as lossy.

**Found by** the control of `check-verdict-loss`, a model's script. It is what [an earlier fix](idle-paths-are-called-full.md) left.

**How it shows.** With `lanes.windows: false`, eight CUBIC transfers on clean paths of 40 ms with buffers of 20 ms got `path_loss` in 14 verdicts of 40, on two busy cores.
The loss is real, and the verdict says that a buffer may be overrun. It should say `paths_full`.

**Cause.** TCP's bursts overflow the buffer, and it then runs below the path's rate for seconds. At the losses the probes showed a queue of 3 to 13 ms, but one that varied nearly as much, so it seldom counted as standing.

**Tried.** A lane counted as full if its last loss came with a queue of a twentieth of the round trip, for as long as it kept half of that moment's rate.
The control then named loss in 0 verdicts of 40, and the planted 0.3% was still named in 20 of 20.
But on a short path any burst makes such a queue. In the simulation, paths of 4 ms with 8 to 15% loss and no jitter, used to 12 and 29%, showed as full in 23 and 31 readings of 100, where they had in none.
To hide a faulty path is the worse error, so it was not kept. A longer least queue would still be met by [jitter](jitter-passes-for-a-full-path.md).

**Test.** `TestPathsThatTCPOverrunsAreBottlenecks` is an expected failure.
