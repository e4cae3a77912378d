# Open: a move by choice loses packets on starved cores

> **Open: packets are reordered or lost.** When several paths stall for over 150 ms, as on starved cores, a flow that moves can lose a few UDP packets. ICMP, fragments and very fast UDP lose all that was on the path.

**Mostly fixed** by [copies at a failover](../copies-at-a-failover.md), which has what is left. The rest of this page is from before that.

**Found by** chance failures of `TestOrderAcrossMoves` ([K5](../checks/intermittent-failures.md#what-is-left)).

**Repeated** with four to six of its labs on three busy cores: 22 of 48 cases that may lose nothing lost 1 to 467 datagrams in a direction. None was out of order. Run one at a time, three cases of three lost nothing, and had no gap over 180 ms.

**Cause.** Every direction that lost had a gap of 309 ms or more, and where it was measured, 70 to 99% of frames left the lab's delay lines late. Those lines run in the test's own process.
A move waits about 250 ms for the old path, as promise 2 says, and then drops its stragglers: most of the losses match the receiver's count of `late`. A few had no such drops, and were not traced.

**Traced** with a build that logged each wait that ran out before a straggler came: 36 cases, six at a time on three cores beside three busy loops. These are 20 such waits, one for each daemon and length.

| | |
|---|---|
| Waits of 256 ms, and of 32 ms | 13 and 7. The shorter is for a path that has lost data or seemed dead |
| How late the receiver itself was | 0 to 52 ms, with a median of 8 |
| When the straggler came | 4 to 389 ms after the wait had ended, with a median of 48 |
| The new path had delivered within the last 50 ms | In 13 |

So one path stalled while another ran, and the receiver had read all that had come. A wait that is derived from our own lateness or the round trip would not have been long enough.
The cure is to send again, on the new path, what the old one has not had acknowledged.

**TCP transfers now have that cure**, as [streams](../repair.md). UDP and light flows do not: to repair them, a receiver would have to hold their newer packets, and they must never wait for a repair.
For them the choice is between a longer hold and a loss that promise 2 allows.

**Priority.** The unit now has `CPUWeight=1000` and `Nice=-10`, so that other work starves a daemon less. That does not help here, where the lab's network is what starves.
Beside eight busy loops on four cores, the nice value alone took `lanelab bench unshaped8` from 4.3 Gbit/s (4.0 to 4.9) to 6.8 (6.1 to 7.1), on three seeds run in turn.
The median of `rpc-idle` went from 1.7 to 1.1 ms, with ranges that overlap, and its 99th percentile stayed at 14 ms. The weight was not measured.

**Not fixed.** A longer wait would hold every flow whose old path has died. One of 900 ms in place of 200 was tried, with six labs on two cores: 19 directions of 48 still lost packets, against 27. [One other cause](move-before-the-epoch-is-known.md) of loss at a renewal was mended, and the losses went on after it.

**An attempt at the cause** (`experiments/slow-flows/resend.patch`). Each leg kept its last 512 packets, and sent those that no report had covered again, wherever it now resends tails.
In the test of a 600 ms stall, 3 seeds of 3 then dropped no straggler. But at least five tests of `internal/lanes` failed, all on the counts of loss: of 183 datagrams that the network dropped, 4 were counted.
It also copies every packet under a lock, and does nothing at a move by choice, which is where the real losses are. It was not kept, nor run on real daemons.

**A measure that failed.** The longest time by which a frame left a line late would have shown the stall itself. It read 997 ms in every run, starved or not, which is the cap on a frame's age less one path's delay. Some frame seems to have no stamp.

**Test.** `TestOrderAcrossMoves` reports the loss as an expected failure, but only if the flow had a gap of over 250 ms and over a quarter of the lab's frames were late. Order is always required.
`TestPathThatIsLeftInALongStallLosesNothing`, in `internal/lanes`, stalls a path for 600 ms, and dropped its stragglers every time. It now requires that none is.
