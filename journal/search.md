# Placing flows and finding paths

This design has been replaced: see [finding which lanes share a queue](shared-bottlenecks.md).

## The problem

Flows collide on lanes and lanes collide on paths. In the first run beside the rival it filled 4 of 8 paths, 50% of capacity. Nothing tells a host which path a
port pair takes.

## Placement

The sending threads place their own flows, because a trip through the control goroutine would come several round trips of slow start too late. A transfer counts
as one, or as a fraction if it is under a quarter of the fastest. Counting bytes was rejected: on full paths every lane carries the same bytes, whether
it has one flow or three. On a lane that is queueing or losing every flow counts whole, or a slow lane would look empty and draw more.

Acknowledgements are a class of their own. They are light in bytes, but eight streams of them on the base would put all of the sender's TCP work on one core.

## Search

| Signal | Finds | Blind to |
|---|---|---|
| One-way delays that agree, wave for wave | Two of our lanes in one queue, for certain | Policers; other hosts' traffic |
| A pair with no queue | A free path | A path that a flow does not quite fill |
| Move, and compare the rate | Anything | Nothing, but it takes 60 ms a try, and the last free path of 8 is one try in 8 |

All three are used, in that order. Delays are one-way and stamped by the receiver's kernel, so the return path and a busy daemon add no noise, and only
differences are used, so the clocks need not agree. A trial alone was not built: at about 20 tries it could not meet 300 ms.

It worked in the first run: 10.5, 18.1 and 18.9 Gbit/s in the first three tenths of a second, and 19.0 after. BBR reached 97% of capacity over 3 s, and 50 ms queues 101%.
With policers CUBIC reached 60–63%, where bare CUBIC gets about 15%. The limit there is TCP, which loses whole windows.

## What went wrong

- **It never came to rest on slow paths.** At 100 Mbit/s one burst lasts 5 ms, as long as a whole survey, so a busy path looked free: 16 moves in 2 s. Waves are now spaced by
  the lanes' own rate, parting has a budget, and moves for delay back off.
- **Each lane ran its own trials**, 4 to 6 moves a second with nothing to gain. One failed trial now speaks for all of a link's fast lanes.
- **Trials landed on our own paths**, when a flow had just backed off and its queue was empty. A lane that is doing well now tries only while all our loaded lanes are full.
- **Loaded lanes moved for delay**, onto a quick path that another lane already filled, and lost 10–17% at its cap.
- **A trial left a path that had just died**, because a dead lane looks like a slow one. It was a move by choice, so the receiver waited out the limit for markers
  that never came, twice over in the worst case. The worst TCP stall of 100 trials was 1,191 ms. With no move by choice off a silent pair, and the wait cut from 512 to 256 ms, it was 488.
- **Lanes opened too late.** Eight slow starts overran the base's path before any one flow counted as heavy. Four flows within 10 ms now open them.

## Long paths: swapping

From here on the figures are from a 32-vCPU VM with other tests keeping about a fifth of it busy, so compare only within a run.

With paths 0 to 40 ms apart the lanes found all eight, yet `skew` gave 82.5% of capacity against a target of 85%. Our first reading was that CUBIC had left slow start early, on seeing its
round trip jump. Sampling `TCP_INFO` every 2 ms showed that this is harmless: a flow that has never lost a packet still grows 5% a round trip. The harm is a *loss* while the window is small,
from another flow's overshoot in a shared queue. One such flow went from 34 segments to 95 in 870 ms. On a 20 ms path it stays at 0.3 Gbit/s for the whole run.

We cannot give it a larger window, but its window would fill a shorter path, and the flow that is there holds more than it needs in the queue. So the two lanes swap pairs.

| Attempt | % of capacity | Beside it | Seeds |
|---|---|---|---|
| The three changes to parting below, with no swaps | 85.4, 98.9, 85.2 | 99.3, 79.0, 89.2 without | 3 of 10 s |
| Swap for a gain of a tenth of a path | 88.2 (77.7–96.1) | 85.3 (64.4–93.1) with those three too | 6 of 4.5 s |
| Swap for a tenth of the slow lane's rate, so that the weakest can climb in steps | 80.6 (72.7–88.0) | 82.5 (71.0–88.7) parting one lane at a time | 6 of 5 s, on a slower machine |
| **That, as kept** | **87.5** (79.6–99.6) | 76.3 (70.7–94.1) for 6c9dff6 | 6 of 10 s |

The two thresholds were not compared in one run. In one trial a settled run fell from 18.9 to 17.7 Gbit/s for good, which we read as a trial onto a much shorter path. A lane that is doing well now makes none.
Two seeds of six are still under the target. A window too small even for the shortest path is beyond any placement.

## Policers

`main-policer` gave 67% where the baseline gave 80%, and the naps were the cause. A policer has no queue to keep the path busy, so each millisecond of gathering is lost.

| Attempt | % of capacity | With naps | Gbit per CPU-second |
|---|---|---|---|
| No naps at all | 69.7, 74.7 | 58.1, 58.2 | 2.09 against 2.11 |
| None while the tunnel is losing over 0.2% (kept) | 74.4, 81.9 | 65.6, 74.7 | 1.95 against 2.18 |

TCP then resends three to nine times as much. The next step would be to pace the lane at the policer's rate, which gives TCP the queue that it lacks.

All the kept changes together, these and those for [short transfers](short-transfers.md) and [calls](giving-way.md), gave 99.1% on `main` against 99.9% without, at 2.33 Gbit per CPU-second against 2.49
(ranges 1.97–2.79 and 2.27–2.52), and 92.0% on `main-bbr` against 88.3%. Those are medians of 3 seeds of 3.4 s.

## What is not solved

**From no tunnel, 80% within 300 ms is missed.** Placement is the bottleneck. With a shaper for each 5-tuple, so that lanes cannot collide, TCP with no tunnel got there in 81 ms, and Laneway
in 122, 123 and 266 ms. But eight lanes start on about five of eight equal paths, and nothing tells those apart until a queue stands. That is a round trip or two before it overflows, and a search takes
as long. The flows that lose packets then keep windows too small to make a queue, so their paths look free, and later moves land on them.

| Attempt | Trials that made it in 300 ms | Unchanged, in the same runs |
|---|---|---|
| No naps | 0 of 2 | 0 of 2 |
| Keep the candidates that have never shown a queue, and prefer them | 1 of 6 | 0 of 6 |
| Search without a pause for the first 200 ms | 1 of 10 | 2 of 10 |
| Both of those | 4 of 16 | 2 of 16 |
| Part one lane at a time | 4 of 31 | 0 of 31 |
| All three | 7 of 41 | 2 of 41 |
| All three, with waves 1 ms apart from the start | 0 of 13 | 0 of 13 |

None was kept: the best is far from the target, and seemed to cost on `skew`. The case also suffers from a busy machine. In one such run even lanes that could not collide took 1.2 s, as five flows
had left slow start under 70 segments, with round trips of 15 ms or more.

Lanes that are classed by path *before* they are loaded would avoid the early collisions. That needs a burst to make a queue on purpose: over 300 kB for each path, to empty a token bucket,
which the probing budget does not allow. The next idea is to make that burst of the flows' own packets, by holding one lane's round of slow start and probing every pair behind it.
