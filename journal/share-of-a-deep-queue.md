# One transfer's share of a deep queue

## The problem

In `share/100ms/1v1` our transfer got [64% of an equal share](checks/first-windows-timed.md), and da8302b's 98. Twelve more runs, of 16 s, had a median of 47.
The model of one link gave 98, since it has no queue at the sender.

## The cause

A log of each round showed that the first two seconds decide the run. Until its first loss Linux's CUBIC grows by 5% a round trip, which is tenfold as this queue fills. After that, shares take minutes to even out.

1. The leg yields for about 300 ms before it competes. Packets then stood at the sender, which dropped one. That ended the inner CUBIC's quick growth, while the rival's went on.
2. Without the drop, the inner CUBIC still fell behind, as its round trips were longer. The window was then not the limit, so it did not grow, and the first overflow cut it from there.
3. A start that ended by timing its bursts set the competing window to as little as half of what was in flight.

## Each change

Ours, in % of an equal share, in runs of 10 s on 4 cores of a busy machine. Each row includes the first.

| | Runs |
|---|---|
| No drop while others fill a queue that has not yet overflowed | 55, 65, 62, 36 |
| First growth of 6% a round trip, not 4. Not kept | 27, 117, 102, 75 |
| 5.5%, a shorter yield, and no test before the first overflow. Not kept: in the model a later rival kept 73 | 79, 70, 37, 58, 96, 91 |
| **4.5%, also while the window is not the limit, from what was in flight** | 75, 116, 95, 77, 111, 60, 92, 65 |

The parts of the last row were not measured apart.

## Results

Whole runs, in labs of two quiet cores side by side, with fresh seeds. That build aimed at a queue of 0.5 ms, where the product aims at 0.8 on these paths. Cells are the others' median, then ours.

| Queue | `1v1` | `4v4` | `8v1` | `late` |
|---|---|---|---|---|
| 100 ms | 103, 99 | 104, 96 | 94, 102 | 106, 95 |
| 20 ms | 93, 110 | 97, 104 | 119, 98 | 96, 106 |
| 2 ms | 90, 94 | 98, 99 | 101, 97 | 97, 96 |
| Policer | 101, 97 | 95, 106 | 95, 102 | 99, 102 |

The first two `1v1` cells have twelve runs, and the rest three. Single runs scatter widely. Behind 100 ms ours ranged from 54 to 126, and plain CUBIC's against itself from 87 to 129.
Five runs of 10 s with the product's target, at 1ce719c6 on a busy machine, gave ours **63, 41, 128, 80 and 118**. So the median may be nearer 80 than 99.

**Behind 20 ms the others kept under 80 in three runs of twelve**, at worst 64. With da8302b they kept 50 to 71. In one trace our paced leg met no loss for 7 s, through several of the rival's cuts.
Taking three quarters of Reno's step mended that: the others kept 82 to 120 in twelve runs. But `TestPathsThatWorkAgainAreSoonUsed` then failed on seed 2, for a reason that was not found.
It is `experiments/windows/slower-reno.patch`.
