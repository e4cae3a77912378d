# Where a call waits beside full lanes

## The problem

[Three runs](checks/first-windows-timed.md) of `rpc-full` had a median of 3.5 ms against da8302b's 1.8, and of `calls` a 99th percentile of 8.3 ms against 6.8.

## `rpc-full`: the difference did not repeat

A call takes the base, so it never enters the sender's queue. With every path full it waits in a path's queue: the window's, or with da8302b, CUBIC's.
Each cell is one run's median in ms, in turn on quiet EPYC vCPUs, with fresh seeds.

| | da8302b | A target of 2 ms | Of 0.5 ms |
|---|---|---|---|
| 32 cores | 1.5, 4.2, 3.6, 3.0, 3.5 | 2.7, 3.4, 3.4, 1.5, 3.4 | 2.4, 3.2, 3.9, 2.7, 3.1 |
| 16 cores | 2.5, 4.1, 3.6, 3.5, 2.2, 4.5 | 3.0, 2.9, 1.9, 4.0, 2.4, 3.1 | 2.5, 2.7, 2.8, 2.6, 2.7, 2.8 |
| The median of those; of their 99th percentiles | 3.5; 8.4 | 3.0; 7.4 | 2.7; 7.7 |
| Two transfers on two paths, on 4 cores of a busy machine | 4.3, 4.1, 3.3, 4.3 | 2.6, 3.1, 2.7, 3.7 | 2.2, 1.8, 2.7, 2.4 |

Either build ranges from 1.5 to 4 ms or more. Our reading is that a run is quick when some path stays short of full, and the base finds it: three runs are too few.
On two paths there is little such luck, and the wait follows the target.

## The lower target seems to cost rate on short paths

| % of capacity, on 16 cores | 2 ms | 0.5 ms |
|---|---|---|
| `main` | 95, 95, 94 | 90, 96, 97 |
| `main-policer` | 84, 92, 90 | 88, 93, 83 |
| `main-wan` | 82, 88, 89, 90 | 84, 84, 85, 92 |
| `main-loss` | 84, 84 | **81, 78** |
| `conns/1/main`, striped | 38, 40 | **34, 30** |
| `relay2`, on 5 busy cores, with other changes between the builds | 87, 87, 87 | **75, 75, 84** |

These are few runs, and another sitting showed no cost on `main` or `conns/1/main`. Nor did the model of one link. Our reading is that a real host's delay passes for a queue, and on a short path that is a large part of the window.
So the target is 2 ms up to a round trip of 4 ms, and falls to 0.5 at 16 ms, where [slow start needs it](many-files.md). The rows above were not timed again with that rule.

## `calls`: 0.4 ms longer, not traced

Six runs of each, in labs of 4 cores side by side:

| Median of the runs, in ms | da8302b | 2 ms | 0.5 ms |
|---|---|---|---|
| Median | 3.4 | 3.8 | 3.8 |
| 99th percentile | 8.4 | 9.4 | 8.1 |

Two paths are free here, and the target does not move the median, so that wait is not in the window's queue.
The daemons take a tenth more CPU than da8302b's, and two runs with cores to spare gave 2.7 ms for both. So a wait for a core is likely, but no experiment has confirmed it.
