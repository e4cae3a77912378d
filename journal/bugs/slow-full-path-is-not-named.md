# Status missed that one connection fills a slow path

**Found by** a model, which put `TestTuningOneJobOnManyLanes` back to the 10 Mbit/s that it had before `a3f6da08`.

**How it showed.** One transfer ran at 9.3 Mbit/s, and after 30 s status said that "the limit is not known". It should name `one_connection`, and advise `lanes.stripe`.

**Cause.** Status took "full" from the probes alone, whose queue must be twice their variation. A window keeps a queue of about 4 ms there, and a slow lane has a few probes a second, which varied by 3 to 4 ms.
In 20 traced runs on busy cores, nine never showed a queue. The window, which has a sample from every report, met its queue in 88 to 98% of the readings of every run.

**Fix** (`lanes/lane.go`). A lane also shows as full if a queue has held its window back for over half of the last second. In the lab's cases of a starved daemon, a slow program, small buffers and 8% loss, that share was 1% or less. [Jitter](jitter-passes-for-a-full-path.md) can mislead it, as it does the probes.
Only status and the Summary use it, so no packet takes another path. The receiver learns it from an upgraded sender.

**What failed.** Forgetting the share when the lane moves left gaps, as a full lane keeps trying other paths. With 16 daemons on two cores, 4 runs of 40 then had at least half their answers wrong.

**Tests.** `TestASlowPathThatAWindowFillsIsFullAtBothEnds`, in `lanes`, and `TestOneConnectionThatFillsASlowPathIsNamed`, in `e2e`.
