# Calls beside full paths

**Giving way has been [replaced by windows](cost-of-streams.md#what-streams-replace).**

## The problem

With 8 transfers on 8 paths the base has no free path, so a call waits out some transfer's queue. CUBIC fills that to the brim, 5 ms in `rpc-full`. The p99 was 0.69 of the
rival's, and the target is half. No placement can help: one path's queue has to be kept short.

| Option | Verdict |
|---|---|
| Leave one path to the base | Costs an eighth of the main job. Not built |
| Pace that lane just under its path's rate | Needs the rate, and a queue and a timer at 2.5 Gbit/s. Not built |
| Mark ECN | Linux does not ask for it by default. Not built |
| Shrink the window that the receiver advertises | Rewrites the user's packets. Not built |
| Drop one super-packet early, as a managed queue would | Built. The path would have dropped one a little later |

## Attempts

The p99 in µs, from `lanelab bench rpc-full` on a 32-vCPU VM with other tests keeping about a fifth of it busy. Compare only within a row.

| Attempt | p99 | Beside it |
|---|---|---|
| Begin after two beats of calls | 3,092 and 4,349 | 4,577 and 4,004 without |
| Begin at the first beat | 4,518, 5,008, 3,505 | |
| Always, calls or none (dropped) | 2,485, 2,263, 4,464 | the row above |
| Begin at the first beat, run again | **2,484** (2,455–3,417) | 4,699 without; the rival 6,354: **0.39×** |
| As kept, on 20 cores of a slower machine | **3,881** (3,853–7,324) | the rival 8,519: **0.46×** |

The median call fell from 2,640 µs to 996, and the transfers from 18.6 Gbit/s to 18.5. Where it was counted, a run of 4 s dropped 176 to 502 segments.
In the second row the slow calls were mostly lone ones, seldom two in a row, so we read them as scheduling and not as a queue. That is also the likely reason that the third row looks better; it
was dropped because it charges transfers for calls that are not there.

## Limits

Backing off early against another host's CUBIC would starve the lane, so it gives way only while it has 85% of the median rate on the other paths. With one path there is no such
yardstick, and nothing is dropped. Nor is anything where the queue is shorter than the empty round trip, as the path would then run dry, or where it is only a few bursts.
BBR ignores the drops, so they thin out after six.

Acknowledgements of transfers in the other direction at first passed for calls. `both-ways` was then 6 to 11 points lower on three seeds, but a run of five seeds showed no
difference (70.0% with, 68.3% without). They no longer count by themselves, and it measured 74.7% against 72.5%, though two seeds of three still dropped a few super-packets.
All these runs were short of CPU. The price is that a stream of over 2,000 calls a second looks the same, and is not given way to.

## Now a switch, off by default

A tunnel should not drop its users' packets unasked. BBR ignores the drops, and against another host's transfers they only give the path away. So this is now `lanes.give_way`.
The 85% guard and the thinning went with the old search: it drops one super-packet in each probe timeout, on a lane that the [scheduler](shared-bottlenecks.md) finds in the base's queue.
The figures above are the old code's. With the switch on, `settling` now has calls 3 to 4 ms over idle at the 90th percentile, against 19, for 0.8% of the transfers' rate.
