# The threading model

Figures are medians from `lanelab bench` on a 32-vCPU EPYC VM, in runs of 1.3 to 2 s with two or three seeds, unless said otherwise.
Runs on different days or machines differ by up to a third, so compare only within a table. "Per CPU" is Gbit for each CPU-second, both ends together.

## The problem

Three things pull apart. A flow must stay in order from the TUN queue to the wire. Eight flows want eight cores at each end, and one flow wants
more than one. And in a VM, waking a thread costs as much as sealing 15 kB.

## The shape

Steering decides it (`steering.md`): with eBPF a flow has one fixed queue, and without it there is only one queue. So the unit is a source
that several threads may read *in turn*. A reader takes its sequence numbers under the queue's lock, seals outside it, and leaves the result
in a line for whoever is sending. The same mechanism gives one flow several cores, lets two queues share a lane without reordering it,
and makes the one-queue case fast.

Rejected on paper:

- **Moving flows between queues** to balance cores. It needs a drain protocol between BPF and two readers. With 128 queues, 8 flows collide one time in five, and
  a collision only calls a helper.
- **Go's poller.** It wakes one thread, which wakes another. Workers wait in their own epoll set, and a worker that finds a source busy waits on that alone.
- **One thread for a flow's data and its acknowledgements.** It would save two wake-ups in six, but the queue is chosen by flow and the socket by lane.

## Bottleneck 1: waiting for a turn

At first a receiving helper slept until its turn to write. That put a wake-up inside the serial step. One transfer ran at 4.7 Gbit/s with
helpers, on 1.7 cores of the receiver, while the socket held 50 ms of data. The sender already used the other way, in which a thread leaves its
batch and goes on. Both now share `turn.Line` (commit 752431a).

| One transfer | Gbit/s | Per CPU |
|---|---|---|
| Sleeping for a turn | 4.8 | 1.6 |
| No helpers | 7.4 | 3.0 |
| Two helpers and a line | 10.9 | 2.5 |
| Three helpers | 10.4 | 2.3 |

The first row is from an earlier run, with smaller batches. Helpers cost a fifth more CPU for each byte, and with 8 transfers they gained nothing (44.0 without,
42.9 with). So they are called only while fewer than four threads are at work.

The first guess was wrong. The fall came just after super-packets were capped to fit one send, and that cap was blamed. With and without it, one transfer ran at 10.9 and 10.8.

## Bottleneck 2: wake-ups

On the main job a tenth of all samples were the instruction that interrupts another CPU, and the cipher was only a quarter. At 2.5 Gbit/s
a super-packet comes every 200 µs, so each one, and each acknowledgement, woke a chain of threads.

| Main job | Per CPU |
|---|---|
| Wake for every packet | 1.59 |
| Raw `ppoll`, so that the runtime's monitor sleeps | 1.60 |
| Spin for 30 µs first | 1.27 |
| Nap 700 µs on acknowledgements | 1.76 |
| Also nap 500 µs on data, and batch two super-packets | 2.13 |
| *A later run:* no naps; 500 µs; 1 ms | 1.53; 1.96; 2.34 |

Spinning was expected to raise the unshaped rate, and did not (35.1 against 38.1). Naps of 1 ms were kept, only for a source that has carried nothing
but bulk TCP or its acknowledgements. They cost something: the first 1.5 s of the main job fell from 99% of capacity to 88–95%. Our reading is that they mislead slow
start and the first search. So a source takes none in its first 300 ms. Over 10 s the main job now matches the baseline, on a third less CPU.

## Bottleneck 3: a thousand flows

With 1,000 transfers all 128 queues are busy, a few packets at a time. The baseline managed 1.7 Gbit/s, and the rival 16 to 24.

| Attempt | Gbit/s | Rival, same run |
|---|---|---|
| Naps and larger batches, as above | 3.4 | 16.0 |
| Sweep a crowd of sources in rounds, sharing sends across queues | 12.7 | 23.7 |
| Slice only large super-packets, so that small ones share trains | 10.5–14.5 | 19.4–20.2 |
| Handshakes always on the base; queues and sockets swept apart | 15.7–17.6 | 22.9–24.0 |

Other work loaded the machine in all four. It is still a miss. Both daemons are bound by about eight threads writing to the TUN, and our writes average 5 kB to the
rival's 15 kB. TCP sizes its super-packets by the shortest round trip that a connection has seen, and ours are born into a standing queue: the median was 7 ms against 2.5.
Our buffers lose nothing, where the rival drops 300,000 segments and so keeps its queue short. Smaller buffers did not help:

| Socket buffer, TUN ring | 8 transfers | 1 transfer | 1,000 transfers |
|---|---|---|---|
| 32 MiB, 4,096 (kept) | 45.4 | 11.9 | 11.9 |
| 4 MiB, 4,096 | 42.2 | 11.5 | 9.9 |
| 4 MiB, 128 | 38.8 | 10.8 | 7.6 |
| 2 MiB, 64 | 39.2 | 7.5 | 7.7 |

The next idea is to let several threads write different flows of one lane at once, which the guard's lock for each flow already allows.

In the final table the naps and batches look dearer than they did here. With policers the baseline reached 80% of capacity on one seed, against 63 to 69% now, and it
was also ahead from cold and with 16 hosts pulling. Naps proved to be the cause [with policers](search.md#policers), where a tunnel now takes none. The other two were matters of placement.

## What is left

With 8 unshaped transfers the cipher is 35% of the daemons' time. Go's AES-GCM takes 375 to 480 ns for a full datagram, as it does not use the processor's
512-bit AES instructions. The rest is four copies and the kernel's page allocation, spread thin.
