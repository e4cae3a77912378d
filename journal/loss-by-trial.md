# Telling a path's own loss from an overflow, by trial

## The problem

A window put at most 2% of its datagrams, or 5% in long runs, down to the path. All beyond that was congestion.
So 5% of random loss at 80 ms left 10% of the paths, and 10% at 20 ms left 9%. With BBR inside, Laneway was then two to four times slower than no tunnel.
Raising the two constants mends that, but a crowd behind one policer or in one full queue loses as much, and must go on yielding.

## The design

`window/trial.go`. A leg first yields, as before. If twelve more runs are lost at under 0.7 of the window that overflowed, and its queue is not near the longest that it has seen, it tries the other way.
It sends 300 datagrams in bursts of twelve, with a window eight times TCP's at that loss. If it loses no more than before, that loss is the path's own: the limits rise to it, and the leg starts again.
If not, it goes back, and waits 1, 4, 16 and then 64 s. Two things can undo a verdict: the rounds after later cuts lose clearly less, or overflows push the window back to TCP's.

## What was tried

`go run ./experiments/windows`, 5 or 10 seeds. The first column is % of a link that loses 10%, so 90 is all of it. The others are the % that our legs lose in a crowd, and in brackets a CUBIC neighbour's % of an equal share.

| Design | 10% loss | 56 legs and 8 CUBICs in a queue | 24 and 8 behind a policer | 180 and 20 behind one | 8 legs, 2 ms queue |
|---|---|---|---|---|---|
| Before | 8 | 8 (103) | 9 (47) | 10 (37) | 0.7 |
| Yield, then start again while ignoring that loss. A standing queue also ends the trial in its favour | 90 | 48 (33) | 53 (14) | | |
| Hold a paced window of six times TCP's, and compare the two losses | 90 | 23 (54) | 26 (31) | 32 (20) | |
| The same, ten times | 90 | 13 (87) | 12 (44) | 31 (22) | |
| Six times, **in bursts of twelve** | 90 | 9 (93) | 10 (46) | 15 (39) | |
| Eight times, for 300 datagrams | 90 | | | 14 (38) | 7.1 |
| The two windows differ by 1.5 at least, and later cuts review the verdict | 90 | 9 (107) | 11 (46) | 13 (38) | 9.3 |
| **No trial in a queue that may be full; twelve runs, and a tighter comparison** | 90 | 9 (106) | 10 (46) | 12 (37) | 0.2 |

**A change of rate is not enough.** In a crowd, one leg's rate changes nothing, so "the loss stayed as it was" holds there too. What tells the two apart is a burst: a full queue or an empty bucket has no room for it at any size of crowd.
That needs the sender's link to be faster than the bottleneck. Behind a policer that is faster than the sender, only the cap of 12% and the reviews bound a wrong verdict.

A striped connection's legs wait a second before their first trial. Eight of them begin together behind one policer, and some passed theirs as the rush ended. Beside one CUBIC they kept 65% of the policer before, 66 to 69 with trials, and 65 with the wait (medians of 45 seeds).
Failing a trial whose loss *fell* by half did nothing there, and left paths that lose in runs at 4% in some seeds.

On 100 drawn links with up to 10% of loss, 40 ms of jitter and a round trip of 200 ms, the mean went from 54% of what the link delivers to 97, and the 5th percentile from 2 to 92. That includes [the judge of queues](one-judge-of-queues.md), which alone gave 65 and 2.

## With TCP inside

`simbench rough/loss`: 8 transfers on 8 × 50 Mbit/s that lose 10% each way, at 20 ms. These are the median and worst of 8 seeds, in % of what clean paths carry. Each row adds to those above.

| Change | CUBIC | BBR |
|---|---|---|
| Before (4 seeds) | 10, 9 | |
| The trial (4 seeds) | 64, 47 | 82, 52 |
| A lane that has proved its loss is not moved for it, if most others lose as much. A search had kept finding a lucky path, which was often another lane's | 71, 46 | 89, 58 |
| The sender's queue drops nothing while the trial is under way. One early drop held CUBIC back for ten seconds | 76, 49 | 86, 56 |
| That queue may be two round trips longer, since TCP's window must cover the repairs | 82, 57 | 88, 57 |
| A lane that moves keeps its verdict | 86, 59 | 89, 65 |

In the worst seeds lanes are slow to open or to find paths of their own, as a third of their probe trains are incomplete.

### At 80 ms

`rough/far` is 8 × 200 Mbit/s that lose 5%. Nearly every round trip there has a repair that is lost too, so TCP sees over three round trips. Its 4 MB buffer then holds it to half of a path.
BBR suffers more, since it keeps only two of its *least* round trips in flight. So a leg that has room sends each repair twice. Medians of 4 seeds, in % of clean paths:

| | CUBIC | BBR |
|---|---|---|
| No tunnel | 0.4 | 52 |
| Before the trial | 11 | |
| Repairs go once | 57 | 37 |
| Twice, from 0.25 expected second losses in a round trip | 61 | 50 |
| From 0.03. **0.05 was kept** | 57 | 56 |

That was measured with copies for any background loss. They now need a trial's verdict, so that no leg sends them behind a policer.
The target of 70% is missed. One repair still doubles TCP's round trip, and only parity sent ahead, larger buffers or early acknowledgement would remove that.

### Rates that change each second

`rough/rates` draws each of 8 paths from 5 to 100 Mbit/s. One leg alone gets 90% of such a link in the model. Eight CUBIC transfers get 65% of the paths, which is 94% of what they get when each is put on its own with no tunnel. BBR gets 74% of that ideal.
The scheduler moves a lane off each path that has turned slow, about 90 times in 14 s, so a path that turns fast is often empty. That is the main loss, and it is not the window's.
On real daemons one run got 189 of 346 Mbit/s, which is no gain. Letting TCP keep a queue for the leg's peak rate gave CUBIC 3 points, and a four times longer wait one more. Neither was kept. [The moves were later stopped](changing-rates.md).

## On real daemons

Four cores of a busy VM, with no time stolen, and 8 × 50 Mbit/s. Each figure is one run, in Mbit/s. The last three rows had copies of repairs.

| | Limit | e3a2b90a | Now | No tunnel |
|---|---|---|---|---|
| 10% loss at 20 ms, CUBIC, with no copies | 330 | 22 to 34, in another sitting | 201, 226 | 7, in that sitting |
| The same, with copies | 330 | | 304, 307 | |
| The same with BBR | 330 | 41 to 82, likewise | 282, 272, 267 | 270, 184, 230 |
| 5% at 80 ms: CUBIC; BBR | 348 | | 300, 247; **114**, 295 | BBR: 231, 261 |

As it landed, in turn with e3a2b90a, 10% loss with CUBIC gave 235 and 286, against 30 and 23.
Three later runs had 293, 239 and 299, with up to 15% stolen.

## What is left

Eight hosts on one link that loses 5% fill it, but unevenly. Those that proved the loss first keep the queue long, and the last may then never try: it got 4% of its share in the model, against 26 before, when the link was 79% used.
With no regard to the queue it got 57%, but failed trials then added a quarter to a crowd's drops.
