# ECN across the tunnel

## The problem

The outer header was always Not-ECT, so a router that would rather mark had to let its queue fill and then drop.

## The design

RFC 6040's normal mode, applied to each datagram.

- **Sending.** A GSO train has one TOS byte, so a train ends where the field changes. Linux sends bare acknowledgements and retransmissions as Not-ECT, so that happens only in traffic that uses ECN.
- **Slices.** Every slice carries its super-packet's field. A mark ends the receiver's joined write and starts another, so only the marked bytes get CE. Marking the whole super-packet would have been less code,
  but would turn one mark into fifty for a sender that counts them, as DCTCP does.
- **Nebula and relays** get Not-ECT. Nebula would discard the mark, and the relay may be Nebula. We also ignore the outer field of Nebula's datagrams, which can only have been mangled.
- **The path model** is told only of marks that changed a packet. Normal mode copies an inner CE outward, and our own rate cap sets CE, so counting every outer CE would have blamed the path for the cap.
  Marks count as a standing queue, and so as `full`, but not as loss: a marking path is not sick. At first they were added to loss in the scheduler's `full` alone,
  and `status` then showed no full lane on a saturated link, since marking keeps the delay too short to stand out.
- The count is 16 bits, since with 32 a full Report no longer fits the narrowest path.
- At first `listen.ecn: false` was the only answer to a box that rewrites the TOS byte. [Validation](#validation) replaced that.

ECT(1) does not get a sequence of its own, although an L4S router queues it apart. The receiver's resequencing covers that, at some cost in delay. It was not measured, as the lab has no such queue.

## Figures

Four CUBIC transfers with `tcp_ecn=1` for 15 s, on one plain link of 20 Mbit/s with a 300 ms queue that marks above 5 ms. One run each, on a busy machine. The idle ping was 3.7 ms.

| | Ping, median and p99 | Datagrams lost | Retransmits | Goodput |
|---|---|---|---|---|
| `listen.ecn: false` | 262 and 302 ms | 46 | 67 | 18.1 Mbit/s |
| Default | 6.8 and 15 ms | 0 | 0 | 17.3 Mbit/s |

ECN, DSCP and caps together, all unused, left `unshaped8` at 2.63 Gbit per CPU-second against 2.62 before (medians of 6 seeds). The rates, 13.6 (10.9–15.1) against 14.2 (8.9–16.5) Gbit/s, were within the noise of the machine's other load.

## Validation

A router that set CE on everything stopped all traffic, since RFC 6040 drops CE around a Not-ECT packet, and `status` said "No problems".

**The receiver knows what was sent**: the outer field is a copy of the sealed one, or Not-ECT. So it needs no state to see that CE around Not-ECT, or ECT(1) around ECT(0), is a middlebox's work,
and delivers the packet unchanged. The RFC's drop serves a box that sets ECT ahead of a queue that marks; that queue now fills and drops instead. The receiver also stops
believing marks after 2 s of nothing else, because a box that marks everything goes on when the sender has fallen back.

**The sender has one rule for every fault**: if two rounds of three or more ECT datagrams do not raise the receiver's count of intact ones, the rest of the leg is Not-ECT.
The receiver's word on the latest datagram only names the fault. A leg is one path, so a move validates afresh, but not within a minute of a fault.
Without that hold-down, the loss of each validation made the lane look full, so it tried another path and lost more: two transfers of 8 Mbit/s carried 3, and 6 runs of 96 failed. Forgetting the loss when the fault was found did not help (7 of 120).

| Option | Why not |
|---|---|
| The receiver alone ignores the field | It cannot see datagrams that are dropped, and a queue that marks would then face a sender that never slows |
| Test each path with ECT probes first | Misses a box that appears later, and the data would still need a rule |
| Fail when ten in a row are marked, as RFC 9000 suggests for a new path | A queue that marks above a threshold does that in every slow start. Hence the 2 s |
| A flag in the data header for "sent Not-ECT" | 0.1.0 ignores cargo that it does not know. Feedback at the end of a Report reads as padding there |
| Try again after some minutes | A stall each time on a path that drops ECT, to regain what only shortens queues |

Two CUBIC transfers of 8 Mbit/s over a 10 ms round trip, with nftables as the box, three runs each on a busy machine:

| The box | Longest stall | Retransmits |
|---|---|---|
| Marks everything, marks all ECT, bleaches, or remarks | 23 to 27 ms | 0 |
| Drops ECT, from the start or later | 273 to 288 ms | 56 to 144 |

A wrong guess: a path that dropped ECT was reported as bleaching. A flow's last datagram was being repeated with no ECN field, and was the only one to arrive. It now keeps its field.

At first marks failed a path after two rounds and 1 s. With the daemons and the network paused at random for 30 to 300 ms, a base on an honest queue was judged faulty in 1 run of 44. Ten rounds left 1 in 88, and
so did ten rounds with 2 s, so the longer time has no measured gain. In both a queue of 30 ms was standing. Why it lasted was not traced; a guess is that the pauses use up the
receiver's time, and a flow whose marks are ignored then keeps the queue full. That leg has no ECN until it moves, and its queue drops instead. With no pauses it was not seen.

### An honest queue can mark for good

The false alarm needs no pauses. 32 transfers at their smallest windows put 38 ms into a queue of 20 Mbit/s, so one that marks above 5 ms marks everything, always. After 2 s both
ends gave up on ECN, and the queue filled. No time limit can tell this from a faulty box, but two other signs can.

- **The sender asks the delay.** Before marks fail a path, it has the path probed. If the probe waited 2 ms more than the least, the marks stand and the count begins again.
- **The receiver asks the probe.** Its own limit is needed only for a box that goes on marking after the sender has stopped, and that box marks control messages too. Without such a mark
  the limit is 30 s, for senders of 0.1.0.

In `TestECNStaysOnWhileManyTransfersKeepAQueueMarking` the median ping fell from 298 to 39 ms, and retransmits from 290 to 0 (one run each). The random pauses were not run again.
What is left: a path that was first probed with its queue full, or whose queue has not emptied for 30 s, has no empty delay to compare with, and still falls back.

`TestECNKeepsAMarkingQueueShortWithoutLoss` had been seen to fail on two cores. On the code of 0.1.0 it passed 200 labs of 200 there: beside other tests, beside other labs, and beside busy loops of higher priority.
With those random pauses it failed once in 44, on a median ping of 54 ms against the limit of 50, which measures the pauses and not the queue. No other cause was found, and the limit stands.
