# The threading model

The model below was replaced by [two pools of workers](workers.md).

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

Other work loaded the machine in all four. It was still a miss. Both daemons were bound by about eight threads writing to the TUN, and our writes average 5 kB to the
rival's 15 kB. TCP sizes its super-packets by the shortest round trip that a connection has seen, and ours are born into a standing queue: the median was 7 ms against 2.5.
Our buffers lose nothing, where the rival drops 300,000 segments and so keeps its queue short. Smaller buffers did not help:

| Socket buffer, TUN ring | 8 transfers | 1 transfer | 1,000 transfers |
|---|---|---|---|
| 32 MiB, 4,096 (kept) | 45.4 | 11.9 | 11.9 |
| 4 MiB, 4,096 | 42.2 | 11.5 | 9.9 |
| 4 MiB, 128 | 38.8 | 10.8 | 7.6 |
| 2 MiB, 64 | 39.2 | 7.5 | 7.7 |

The next idea was more threads for each lane. It was the wrong one. A profile showed that the dearest part of a write is waking the application, so
what mattered was why our writes stayed small when a flow's packets arrive in bursts. Linux sets PSH on every super-packet, however short, and the
joiner ended a write there, as GRO does. Now it carries on, and PSH moves to the last segment. The same profile had half a core in signals: to the runtime a
raw `ppoll` is running code, so it interrupted every idle sweeper every 10 ms.

| 1,000 transfers, both of two seeds | Gbit/s | Per CPU |
|---|---|---|
| Commit 6c9dff6 | 11.8, 15.4 | 0.76, 1.03 |
| Join past PSH | 19.0, 20.2 | 1.22, 1.24 |
| And long naps as ordinary sleeps (kept) | 19.4, 23.8 | 1.25, 1.43 |
| That, joining 32 flows side by side and not 8 | 21.5, 23.4 | 1.35, 1.46 |
| That, with helpers until 16 threads are busy | 21.8, 24.7 | 1.25, 1.31 |

On a second VM the last three were level, at 27 to 31. Beside the rival there, on three seeds: 29.7 (24.9–30.0) against 25.0 (24.4–26.2). The receiver's sockets now
overflow, so we resend more than the rival (540,000 segments against 420,000), and two runs in six counted 3,000 to 4,000 late drops, where there had been under 40.
The guess, not checked, is that a moved flow outwaits its marker in those full sockets.

In the final table the naps and batches look dearer than they did here. With policers the baseline reached 80% of capacity on one seed, against 63 to 69% now, and it
was also ahead from cold and with 16 hosts pulling. Naps proved to be the cause [with policers](search.md#policers), where a tunnel now takes none. The other two were matters of placement.

## Bottleneck 4: one flow's serial step

One transfer kept 2.3 cores busy at each end, with a full socket between them. Nothing about the helpers moved it: calling them sooner, calling more, larger reads and no naps
all gave 11.0 to 12.3 Gbit/s against 11.0 and 12.0. Two things in the profile pointed at caches. Beside the cipher's time, the write to the device cost half as much again as
with 8 transfers, because the thread that serves the line copies what other cores unsealed. And no thread had much more than a third of a core, because the runtime
resumes a preempted goroutine on any thread.

| One transfer, 6 runs | Gbit/s | Per CPU |
|---|---|---|
| As before | 11.9 | 2.66 |
| Slices unsealed end to end; the rows below have this too | 12.1 | 2.58 |
| Helpers wait out lulls of 100 µs | 12.3 | 2.55 |
| Workers locked to their threads | 14.0 | 2.68 |
| Locked, waiting out lulls, and spinning up to 500 µs for their turn | 17.6 | 2.86 |
| Spinning and waiting, unlocked, with batches half the size | 13.7 | 2.45 |

Spinning had been tried alone just before, and was nearly dropped: 11.7 against 10.8, for more CPU. It pays only once a thread stays on its core. Waiting out lulls was within the
noise in the end (17.9 with, 16.5 without, both ranging from under 15 to 18 or more), and was left out. A worker locks its thread only while it has a backlog, because with all of them
locked, p99 beside four transfers was 1.8 to 4.6 ms against 1.5 to 1.9. It spins only with 8 cores or more, few of them busy.

| Before and after commits f5ffc6b and e86035d | Runs | Before | After |
|---|---|---|---|
| 1 transfer, Gbit/s | 3 | 12.5 (11.2–13.4) | 16.7 (14.9–17.2) |
| 8 transfers | 3 | 40.6 (40.4–45.7) | 47.9 (47.5–49.4) |
| 8 transfers, split on the wire | 6 | 36.7 (34.7–39.7) | 39.3 (36.9–41.7) |
| 2 cores at each end | 3 | 11.4 (11.3–11.9) | 12.7 (9.89–13.1) |
| Main job for 4 s, % of capacity | 9 | 101 (98.9–102) | 101 (98.4–102) |
| Main job, per CPU | 9 | 2.23 | 2.27 |
| Small requests, idle, p99 µs | 3 | 893 (787–896) | 892 (798–1007) |

Beside the rival, on a VM loaded with other work, one transfer was 13.2 against 6.22 (2.1×), and the split case 37.6 against 24.6 (1.5×). Eight transfers were 63.4 against 30.0 (2.1×)
before these two commits, with less load.

## Eight transfers

They gain little from more threads, and so seem bound by the physical cores under the 32 vCPUs. Each row is beside its own control.

| Attempt | Gbit/s | Control | Verdict |
|---|---|---|---|
| Helpers until 16 threads are busy | 43.8 | 44.6 | A quarter more CPU for nothing |
| Batches of one super-packet, to stay in the L2 cache | 43.4 | 45.5 | Slower |
| Reusing the last datagram's session | 46.0 | 45.5 | Noise |
| Slices unsealed end to end | 49.3; split 39.9 | 47.4; 36.8 | Kept |
| That, and writes of up to 256 KiB, as BIG TCP | 46.5; split 39.6 | 44.0; 35.3 | Dropped |

Long writes added little to the row above them. They also need a recent kernel, and large free pages, without which the write would fail.

## Small datagrams

`udp64` fills the whole machine: 6% of the samples were idle. The senders do limit it, but they already use connected sockets and `sendmmsg`, and
their time is the kernel's. With no tunnel at all the lab delivered 2.79 Mpps, so twice the rival's 2.2 to 2.5 is not to be had in this case. It was left as it is.

| Attempt, both of two seeds | Mpps | Rival, same run |
|---|---|---|
| Commit 6c9dff6 | 2.50, 2.68 | 2.22, 2.26 |
| Take a busy source out of the epoll set, whose lock every sender took (kept) | 2.83, 2.89 | |
| Nap 300 µs on a source above 100,000 packets a second | 2.69, 2.76 | |
| Both | 2.84, 2.85 | |

With everything kept, on a loaded VM, it is 1.83 against 1.22 (1.5×). `udp64-gso` is the case with a cheap sender. It showed that our limit of 44 segments on the device made the kernel
cut up every super-packet of 64 datagrams. With a limit in bytes the senders offer 15.9 Mpps, not 10, and 3.8 arrive, not 3.1. The rival delivered 3.25 and the bare network 5.05, on another VM.

Three fifths of the sending daemon's time is the one `read` for each packet. The next idea is to batch those through io_uring, though that saves only the entry to the kernel.

## To a tuned Nebula

One thread of the peer reads the whole tunnel, and sets the rate for us and the rival alike: 1.01 (0.90–1.03) against 1.04 (0.92–1.22) over five seeds. Our deficit is in
the first 300 ms, while the [pacer](stock-pacing.md) finds the rate.

| Six runs of 2 s | Gbit/s |
|---|---|
| As it is | 1.07 (0.93–1.17) |
| No pacer | 1.11 (0.98–1.27) |
| Starting at 150,000 datagrams a second, not 60,000 | 1.10 (1.02–1.26) |
| Bursts of 44 datagrams, not 12 | 1.12 (1.02–1.24) |
| No fall on loss | 1.06 (0.97–1.35) |

None is outside the noise, and each weakens what protects an untuned peer, so none was kept. The next idea is a faster rise until the first loss.

## What is left

With 8 unshaped transfers the cipher is 35 to 40% of the daemons' time. Go's AES-GCM takes 375 to 480 ns for a full datagram, as it does not use the processor's
512-bit AES instructions. Sealing a super-packet once would [save a quarter of that](framing.md). The rest is four copies and the kernel's page allocation, spread thin.
