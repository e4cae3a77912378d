# Many files on long paths

## The problem

`files80` pulls 80 files of 8 MB, ten at once, over 8 × 100 Mbit/s at 40 ms. It filled 65% of the paths, and 85 was asked.
A build that logged every packet queued, burst sent and round ended showed where the rest went.

## What was wrong

| Cause | Change |
|---|---|
| A new stream waited behind another's turn of 64 kB, which is 5 ms. HyStart then ended its slow start at 35 to 120 segments of 350, and the file took up to 2.6 s instead of 0.9 | A stream goes first until it has sent one window |
| A full path queued 4 to 6 ms, not the 2 of its target, which was kept on top of bursts and ripple | The standing part aims at 0.5 ms, from a round trip of 16 ms. [Short paths keep 2 ms](calls-beside-windows.md) |
| Growth of 3% a round shows two rounds late. At 40 ms the queue swung from 0 to 7 ms every fifth round | The first step of growth adds 0.4 ms of queue, however long the path |
| With the lower aim, 1 ms of a host's delay halved the window, in a round when TCP had little to send | Under 2 ms, the cut is in proportion to the delay |

Eight labs side by side on 32 quiet EPYC vCPUs, 15 fresh seeds each, in % of capacity:

| | Median | Range |
|---|---|---|
| 74acca17 | 67 | 50 to 72 |
| Young streams first | 71 | 48 to 75 |
| And the shorter queue, with part of the last change | 72 | 69 to 75 |
| All four, in a second and noisier sitting of 12 seeds | 73 | 69 to 76 |

Three runs of 1ce719c6 on a busy machine gave 72, 52 and 75. The 52 was not traced.

## Why 85 is missed

**A perfect tunnel gets 80.** `experiments/windows/files_bound.py` is a fluid model with no loss, queue or early end of slow start, in which flows change paths at no cost.
A file needs 0.68 s of a path, after two round trips of handshake and request and five of slow start. All ten begin together and are equally long, so they stay in step, and their gaps coincide.
Striping, or serving the oldest first, also gives 80 there.

A larger initial window, set as `initcwnd` and `initrwnd` on both hosts' overlay routes, removes two or three of those round trips. It gains in the lab what it gains in the model:

| Initial window | Model | Lab, on 4 cores of a busy machine |
|---|---|---|
| 10, Linux's | 80 | 75, 76, 73, 73, 68 |
| 64 | 88 | 80, 81, 78, 80 |

It is not the default. It would make every connection burstier, also on slow links and toward Nebula, where nothing repairs a loss.

The other 7 points are ours or the lab's. These are the idle path-seconds of the five runs above, in each of which data took 54.6. The model leaves about 15 idle in all.

| A lane sent less than a path's rate while | Median | Range |
|---|---|---|
| Its flows were in their first 190 ms, or their last round | 7.8 | 7.7 to 8.0 |
| It had no flow, before the last file began | 2.8 | 2.4 to 3.5 |
| It had no flow, after that | 3.0 | 2.6 to 8.8 |
| An older flow offered too little. In the traces read, HyStart had mostly ended early | 4.1 | 2.0 to 6.1 |
| Packets waited for its window: it shared a path, had moved, or was draining | 3.0 | 1.7 to 3.8 |

About one connection in twenty still leaves slow start early, probably at a pause of a host. If it is among the last, the whole run waits a second for it.

## What gained nothing

| Tried, on top of the shorter queue | Median of 15, against 72 |
|---|---|
| No lanes beyond eight | 72 |
| No trials of other paths | 74, which is within the noise |
| Neither | 73 |
| Reno inside, which has no HyStart | 71 |
| An initial window of 64, while a slight delay could still halve the window | 72 |

The first trace had 35 moves of lanes, so the scheduler was the first guess. Most were trials for flows that HyStart had slowed.

Moving a grown stream from a shared lane to one whose flows are all in slow start gave 77, 76 and 78 at first, and then a median of 72 against 73, with runs of 47 and 52.
It is `experiments/windows/join-slow-starters.patch`. Halving the pace's response to each sample did not damp the queue's swing.
