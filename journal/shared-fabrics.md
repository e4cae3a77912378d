# Many pairs on one fabric

This extends [finding which lanes share a queue](shared-bottlenecks.md). Its figures are in [earlier figures](checks/earlier-figures.md#shared-fabrics).
Figures here are from the simulation unless stated: means of the share of the ideal, as CUBIC / BBR. A mean of 48 seeds is good to about 0.3 on `trunk`, and 0.8 on `farm` and `trunk40`.

## The problem

A farm is many pairs with one connection each. In 0.1.0 a path's capacity was the best that one of the pair's own lanes had carried, so a lone transfer
believed that every path was as poor as its own. The cases came first (`internal/lab/farm`), and the lab and the simulation draw the same farm from a seed.

| Case, 0.1.0 | Share | No tunnel |
|---|---|---|
| `trunk` | 67 / 70 | 65 |
| `trunk40` | 69 / 88 | 65 |
| `slow-paths` | 37 / 46 | 26 |
| `farm` | 88 / 91 | 68 |

A host cannot tell from its own rate whether it has half of a fast path or all of a slow one, nor whether an idle path is any better. That is the whole difficulty.

## The options

| Option | Verdict |
|---|---|
| Draw a new path at random when congested, as Linux's PLB does | With as many flows as paths, every flow is congested and only one draw in 8 is idle. Trains already show which. Not built |
| Move with a probability that grows with the gain (Berenbrink and others; Even-Dar and Mansour) | Their agents can read a path's load. Ours must first learn it. The random, one-at-a-time move is kept as the *turn* |
| Hope for more from a calm path, move, and back off if it gained nothing | The fallback. Alone it gives 92 / 93 on `trunk` and 65 / 88 on `trunk40`: transfers that were already alone hop too, and collide |
| **Time a burst on the calm path first** | Kept. A transfer that is alone learns that it would gain nothing, and stays |
| Time the pair's own data at the receiver | It would work at any rate, and tell sharing from a slow path. It needs the data path and the wire format. Not built, and the next idea |

The model still has one figure, a path's worth. What changed is where capacity comes from, best evidence first: what a lane carried there, what a burst bounds,
and what the best lane to that site carries. A burst that cannot be timed bounds nothing, so the path is hoped to be twice as fast, and the move is the measurement.

## Each mechanism alone

One off at a time, on seeds from 1001 that nothing was tuned to: 120 for `farm`, and 48 for the others.

| Off | `farm` | `trunk` | `trunk40` | `slow-paths` | Kept |
|---|---|---|---|---|---|
| Nothing | 94.5 / 95.3 | 99.1 / 98.9 | 95.1 / 98.6 | 100 / 97.5 | |
| Looking for a faster path | 95.5 / 95.4 | 86.0 / 79.2 | 73.8 / 89.2 | 66 / 77 | Yes |
| Timing the burst | 93.6 / 94.7 | 92.1 / 92.6 | 65.3 / 87.7 | 52 / 57 | Yes |
| A host's tunnels share a site's capacity | 93.4 / 94.3 | 99.1 / 98.9 | 94.9 / 99.2 | 100 / 98 | Yes |
| A young flow leaves a queue that its first train found | 94.7 / 95.5 | 99.4 / 99.0 | 92.7 / 99.1 | 100 / 96 | Yes |
| One train for a lone flow's start, not ten | 95.0 / 95.2 | 96.8 / 96.3 | 92.0 / 97.7 | 100 / 98 | Yes |
| Four candidates for each known queue | 95.0 / 95.3 | 98.5 / 98.4 | 94.1 / 100 | 100 / 99 | Yes, narrowly |
| Turns at random times | 94.8 / 95.5 | 99.4 / 98.9 | 94.8 / 98.6 | 100 / 97 | See below |
| A high least delay counts as a queue, and fades | 94.7 / 95.3 | 99.0 / 99.2 | 94.1 / 98.8 | 100 / 98 | No |
| A measured capacity is dropped if the queue outlasts our lane | 94.7 / 94.9 | 98.8 / 98.9 | 95.3 / 98.7 | 100 / 97 | No |

- Randomness gains less than we expected, because each host's train comes back after its own queue, which already parts their turns. Even two twins on two paths need none.
  It stays for paths too fast to time, where on 160 seeds it gives 96.9 / 95.8 against 95.7 / 95.3.
- Two lanes change places if one has a small window on a long path and the other a large one on a short path. That takes `TestSmallWindowGetsTheShortPath` from 1.12 paths to over 1.8.
  It moved no TCP case by more than 1.

## Paths too fast to time

A burst is timed up to about 220 Mbit/s for one transfer. Above that it would need hundreds of probes, which the control goroutine cannot send as fast as the path takes them.
We studied that regime by refusing to time any burst on the same slow fabrics.

| A look on a path whose queue is shorter than its round trip | `trunk` | `trunk40` |
|---|---|---|
| Is as free as any | 95 / 94 | 64 / 89 |
| Is never made | 97 / 95 | 74 / 89 |
| Counts as 3 vain ones | 97 / 96 | 73 / 93 |
| **Counts as 8** | 98 / 96 | 81 / 93 |

With so short a queue, a window that a collision has halved leaves the path part empty for seconds, so a wrong guess is dear. `slow-paths` is 73 to 84 in this regime.

## What went wrong

- **The budget went to the well-off.** Trains were spaced by bytes, so the transfer that most needed one, being starved, got fewest. Its view of the paths was seconds old.
  A turn now begins with its own train, which has a priority above the rest. That took `farm` from 93.3 / 94.7 to 95.2 / 96.3. Five times the budget had gained less than 1.
- **Moves between full paths.** Judging a path against the calmest made a full fabric churn, with 200 moves in 12 s, and each left a path idle for a moment. A target must now be calm in itself.
- **Capacity from the sum of lanes believed to share** was counted twice after a move, and promised 160 Mbit/s on paths of 100. The site's capacity now comes from single lanes.
- **Several trials in one turn** could not be told apart. Eight policers fell from 92 to 82. But one a turn was too few for 18 lanes, so one lane in eight may move.
- **Calls were taken for transfers.** On full paths a flow of 1 kB calls passes the lowered mark for heavy, and was given a lane like any transfer: 18 ms at the 90th percentile in the lab, and a sixth less bulk.
  We first blamed the spreading of light flows, and changed that for no gain. Short segments with PSH now mark a flow as calls, and it is 1.2 ms. Calls of 8 kB still count as transfers.
  The first rule, any single segment with PSH, also caught transfers whose window had shrunk to one.

## Short transfers on short paths

The lab's `zipf`, whose median file takes 40 ms, fell from 95% of capacity to 89%. The cause was the young flow's move, which was judged on farms alone.
Figures are means of 6 seeds of 4 s in the lab, on a quiet 32-vCPU EPYC, with each change made alone at 3236420. The two sittings have different seeds.

| | First sitting | Second |
|---|---|---|
| 0.1.0 | 96.0 | 94.6 |
| No change | 87.0 | 89.3 |
| No rests, long batches, long writes or fitted super-packets | 87.6 | |
| No turns | 87.9 | |
| Many trains for a lone flow's start | 87.0 | |
| No young flow's move | 93.8 | |
| A train's finding counts only if it left within a round trip of the flow's start | | 88.6 |
| A train's finding counts only on paths of over 2 ms | | 94.6 |
| Other hosts' queue is the lesser of the mean wait and the latest | 91.5 | |
| **The last two together** | | **97.3** |

We take it that on so short a path the first train meets the flow's own queue, so that the flow flees from itself. We did not count the moves.
And a mean over 80 ms is two files old, so a path that had just drained still looked busy. Pacing plays no part, as it is off under 18 ms.

Both are kept. They gained on all 6 seeds, and cost nothing outside the noise elsewhere:

| Case | Before | After |
|---|---|---|
| Lab, means of 6 seeds of 2 s: `main`, % of capacity; Gbit for each CPU-second | 98.5; 3.32 | 99.1; 3.24 |
| `two-core`, Gbit/s | 14.2 (13.5–15.1) | 14.2 (11.9–15.8) |
| Simulation, medians of 32 or 48 seeds from 2001: `trunk` | 99.6 / 99.0 | 99.6 / 99.1 |
| `trunk40` | 91.3 / 99.6 | 94.2 / 99.7 |
| `farm`; its 5th percentile | 94.8; 78.9 | 95.5; 75.6 |

## The search's width

Each candidate takes a session in a NAT. A pair now begins with 18, and may have 18 for each queue that overtaking has proved, or any number if lanes lose unequally with no queue.
A server no longer asks a client to punch while the client's own probes are about to open enough paths, and asks for more only once it has proof of several.

| Sessions, simulation | Before the change to punching | Now |
|---|---|---|
| A download on four connections over one path | 43 | 19 |
| Eight connections over eight paths, all of which are found | | 63 to 71 |
| Eight idle lanes | | 10 |

## What is left

[A later entry](train-spacing.md) takes up the first four of these.

- **Short CUBIC transfers on long paths** are the worst farms. A window that is still growing makes no queue, so its path looks idle, and a collision in slow start costs the rest of the file.
  On the ten worst seeds, which averaged 80, turning off pacing, turns or the young flow's move gave 82 to 83, as any redraw would, and 0.1.0 had 83.
  An idle path and one that is 60% used differ only in a wait of about a packet, so the next idea is to follow a burst with one probe and see how fast its queue drains.
- **`trunk40` with CUBIC** is decided in slow start too. Halving every wait changed nothing.
- **BBR keeps the least round trip that it has seen** for 10 s. On paths 0 to 40 ms apart a flow that began on a short one starves on a long one: `skew-tcp` is 62 with BBR, and was 74.
- **Many policers got worse.** With 48 BBR transfers on 27 policers the simulation carries about 320 Mbit/s, where 0.1.0 had 380, and the lab 160 to 440 against 400 to 480. Each verdict of loss
  restarts the wait for rates to settle, so lanes are not added. A search that is wide from its first train gave 372, at the price of a NAT's sessions. Widening at the first loss gave nothing.
- Under heavy BBR loss, full paths still draw verdicts of failure, and each such move loses what was in flight.
- The night is scaled to paths of 10 Mbit/s, where opening lanes and probing for 870 strangers takes 3% of the fabric. That cost does not grow with the rate.
