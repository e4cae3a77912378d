# What streams cost, and what they replaced

[Streams](repair.md) were off by default. They cost a fifth more CPU on `main`, and `flows1000` fell from 32 Gbit/s to 6.
A rule that used them only on long or lossy paths misjudged `main` in half its runs, and a limit of 128 transfers hid the collapse.
Both are gone. Only [a server with many busy clients](busy-server.md) still sends plain by rule: with streams, `busy/300/shaped` got 0.75 Gbit/s against 1.84. The first rule is in `experiments/repair/streams-first.patch`.

`lanes.windows` stays, as a way to leave congestion control to the inner TCP.

## The result

Three runs in turn, of 4 s, on 32 EPYC vCPUs that ran nothing else. The build also has other gains since da8302b.

| Case | da8302b, Gbit/s | 941bf18 | da8302b, Gbit for each CPU-second | 941bf18 |
|---|---|---|---|---|
| `main` | 16.1, 18.4, 18.5 | 18.1, 18.1, 17.7 | 2.57, 2.79, 2.94 | **2.34, 2.51, 2.41**. With windows off 2.72, 2.78, 2.49 |
| `unshaped8` | 38.6, 39.5, 40.1 | 38.5, 38.5, 35.2 | 2.58, 2.64, 2.76 | 2.90, 2.86, 2.97 |
| `single` | 9.0, 9.6, 10.5 | 10.7, 11.3, 11.5 | 2.97, 3.00, 3.16 | 3.34, 3.45, 3.52 |
| `flows1000` | 27.1, 30.5, 31.7 | 31.2 to 34.8 in six | 1.35, 1.52, 1.63 | 1.54 to 1.74 |
| `rpc-full` | 18.3, 18.6, 18.5 | 18.5, 18.2, 18.4 | 2.76, 2.71, 2.87 | **2.28, 2.39, 2.24** |

The calls of `rpc-full` had medians of 1.7, 4.3 and 2.3 ms, and have 3.3, 2.8 and 3.0. Their 99th percentiles were 6.9, 8.5 and 7.6, and are 6.8, 6.8 and 7.6.

**`main` misses the target of 95% for CPU: it has 86%.** In profiles of `paths4` on four busy cores, streams add about 4.2 CPU-seconds to 40.5.
Sending Acks is 1.05 of that, sealing from colder memory 0.8, reading into it 0.4 to 0.6, planning 0.4, and applying Acks and packets to the streams 0.3. No one part is large.
A slow path pays more: one transfer at 100 Mbit/s gets 0.11 to 0.14 Gbit for each CPU-second, against 0.15.
One mechanism was kept all the same. With it a dead path stalls TCP for 0.11 to 0.12 s at a round trip of 10 ms (`lone-dead`, four runs), against 0.3 and 0.6 s in two runs without.

## A queue that is hardly there

The sender let a queue of 10 ms and a round trip stand, so that a leg stays full through TCP's cut. On a short path the path's own 2 ms does that, so TCP is now told as soon as any queue stands. [That was too soon](clean-lan.md).

| `paths4`, four busy cores, two seeds | Mean wait, ms | Sealed within 0.3 ms | Sent by the timer | Gbit for each CPU-second |
|---|---|---|---|---|
| As before | 7.6 to 9.2 | 3 to 11% | 32 to 40% | 2.79, 3.04 |
| The short queue | 0.3 to 1.3 | 67 to 83% | 4 to 12% | 2.89, 3.10 |
| And an Ack every 2 ms, which halves them | 0.3 to 2.1 | 61 to 81% | 7 to 17% | 3.07, 3.07 |
| Windows off | | | | 3.27, 3.17 |

1.5 ms was kept, as 2 also changed paths of 100 Mbit/s. The short queue cost lossy paths a tenth: each repair holds TCP's acknowledgements up, and it needs the slack.
Two paths of 2.5 Gbit/s that lose 0.1% were filled to 95, 86, 84 and 78%. With the long queue wherever the window has found background loss, the same seeds give 102, 97, 101 and 91.

| Other ways to move the queue, not built | Against it |
|---|---|
| Stop reading the device | A queue of it holds many flows |
| Have eBPF and `fq` pace each flow in the kernel | Needs both, and holds back no forwarded flow |
| Hold TCP's acknowledgements in place of its data | The queue would be 52 bytes a packet, for any number of flows. It ties the inbound path to outbound state. It is the next thing to try |
| Lower the window that the receiver advertises | Rewrites users' packets |

## A thousand transfers

The hosts' cores are the limit, so TCP's windows stand in their sockets, and our Acks wait there too: round trips of 200 to 340 ms, on a path of none.
All that is sent meanwhile is kept, until the peer's 256 MiB is full. Then every flow had packets refused, 75,000 in 2 s, and TCP's super-packets fell from 30 kB to 3 and stayed there.

| On the 32 vCPUs | Gbit/s |
|---|---|
| Refuse packets when memory is full | 20.0, 24.7, 8.3 |
| And count a wait of over 2 ms in either host as the path's queue, after Swift (`experiments/repair/host-delay.patch`) | 10.0, 4.8, 7.0 |
| **End streams instead, until the rest fit** (`plane/stream_pressure.go`). This build also takes the peer's lock less often | 31.2 to 34.8 |

On four cores the last change alone took retransmissions from 322,000 to under 2,000.

**Wrong guess:** that the large windows were the fault. Smaller ones moved the same bytes to the sender's queue, which filled the same memory.
**Another:** that `unshaped8`, at 28 Gbit/s against 40, lacked locality in its buffers. It was a convoy on the peer's lock (`plane/stream_input.go`).

The price is that hosts which are short of CPU repair only about 30 MB of flight for each peer. A host that is paused under full load may end some streams for a moment too.

## Replies

300 clients with answers of 20 kB had seemed two to three times slower. One more round of `experiments/replies` did not show it. Medians with windows on and off were 0.7 and 1.2 ms on a short path,
43.8 and 41.9 at 20 ms, and 8.2 and 9.0 at 100 Mbit/s. None of the twelve other medians was over 2% worse.

## What streams replace

| Mechanism | Measured alone, with windows on | Now |
|---|---|---|
| [Early pacing](pacing.md) | Streams never met it. `simbench wan40`, 8 seeds: 103.5% of the ideal with it and without | Deleted. Transfers to a da8302b peer lose its gain |
| [`give_way`](giving-way.md) | Simulated calls beside two transfers in a queue of 50 ms take 5.3 to 7.7 ms, and 3.7 to 4.1 with it, for 300 dropped segments | Deleted. The key is accepted |
| Tails between Laneways | Without them, five tests of `DoesNotWaitForTCPsTimeout` fail. They serve light flows and acknowledgements, which are no streams | Kept |

## A flow's beginning

- **Its first 24 KiB** are still not repaired. Beginning a stream at the first full packet gained nothing in `simbench loss40` (850 against 857% of plain TCP's ideal) or `lossy` (265 twice), and 2 points in `files`.
  It would put every call of over a segment behind a window. The price shows in short copies: at 0.2% loss and 40 ms, 3% of those of 512 kB take 0.8 s longer, probably for this reason.
- **The marker** before a stream leaves just as slow start overflows the base. In `simbench clients`, waits for a marker ran out 37 times for 131 streams, 27 of them after 256 ms.
  It is now repeated at the flow's next two reviews, which leaves 18 and 6.
- **An upgrade** hands over each lane's rate and round trip. The sender's streams still end there, so a datagram lost from the last flight is left to TCP.
