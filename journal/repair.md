# Repair in the tunnel: transfers as streams

Laneway found paths well, and left each to the inner TCP. Eight CUBIC transfers got 16% of eight paths at 40 ms and 0.1% loss. A prototype with a window for each lane, and repair
in the tunnel, got 93 to 96%. This entry is about what carries the window. The controller (`window-controller.md`) and [an independent check](checks/windows-check.md) have their own.

**It is on by default**, since [its cost](cost-of-streams.md) and [a slow failover](slower-failover.md) were dealt with. Those entries replace the rules for when a stream begins and ends that are given here. Unless said otherwise, figures come from 4 to 12 cores of a machine with a load of 50 to 300.
Two runs of one binary differed by 13% there.

## The unit of repair

Only the last of these was built.

| Option | Against it |
|---|---|
| A leg's datagrams, resent on that leg | Light flows would wait behind a repair. A failover loses the flight, and striping needs another mechanism |
| A number on each slice of a flow | A slice cannot be cut again for a narrower path. Each super-packet ends in a short datagram, which ends a GSO batch |
| TCP's own sequence numbers | They order neither its acknowledgements nor its retransmissions, and the promise is about packets |
| **A stream of bytes for each flow**, with 4 bytes before each packet | One full segment that is sent alone takes two datagrams |

With bytes, a repair, a move, a failover, a rekey and a narrower path are all the same thing: some range is sent on some leg. Striping needs only that a stream be in several legs' turns.
A stream is one generation, so the order guard did not change, and one marker serves all its moves.

- **The offset is associated data, not body.** In the body it would lie between the pieces of plaintext. The sender would copy every datagram to put it there, and the receiver could not open a batch into one run.
  An observer learns which datagrams are repairs. The generation already told flows apart.
- **The receiver never skips a gap.** The sender gives up by ending the stream, and the flow's next generation passes it. So there is one timer for that, at one end.
- **Acknowledgements are lane data on the same lane.** As lane control they would all reach one socket, and one thread would seal whatever they release. As data they also have their path's failure detected.
  The price is that a dead way back stalls that lane's transfers until it fails over.
- **The sender asks for acknowledgements**, by a bit, so their rate follows its window with no setting at the receiver.
- **One lock for each peer** guards its streams and windows, and sealing runs outside it. At 18 Gbit/s, all of the sender's waiting for mutexes was 1.3% of its profile.

## Gains

From a quieter machine with 32 EPYC vCPUs: three runs in turn of da8302b and of 7510852, in which every transfer was a stream.

| Case | da8302b | Streams |
|---|---|---|
| `main-loss`, % of capacity | 20, 19, 19 | **92, 90, 87** |
| `main-wan`, first 5 s | 51, 43, 53 | 61, 54, 59 |
| `main-policer` | 60, 67, 55 | 63, 70, 73 |
| `main`, Gbit/s (and for each CPU-second) | 15.6, 18.4, 18.3 (2.62, 2.43, 2.58) | 18.1, 18.4, 17.7 (**2.08, 2.20, 2.09**) |
| `unshaped8` | 26.2, 36.1, 33.8 (2.42, 2.49, 2.60) | 28.7, 27.3, 26.1 (2.38, 2.25, 2.30) |
| `single` | 9.1, 8.5, 9.5 | 9.1, 8.0, 9.6 |
| `flows1000` | 30.0, 32.6, 34.4 (1.5) | **6.0, 6.4, 6.0** (0.8) |

Under a rate cap of 20 Mbit/s at 40 ms and 0.5% loss, two simulated transfers fill about 82% of it, against 38%. Capped flows were first kept out of streams, for fear that a cap
would release its whole queue when nothing was charged. It already paced what was held up, for the sake of Nebula's pacer.

## The cost is the cache

CPU-seconds in 10 s of `main`, at about 18 Gbit/s, by the profiles.

| | Plain | Streams | With a queue of half a round trip |
|---|---|---|---|
| Reading the device | 2.9 | 6.4 | 4.9 |
| Sealing, and copying the datagrams that span packets | 3.4 | 8.0 | 5.1 |
| The whole sender | 23.3 | 36.6 | 30.7 |
| Sending acknowledgements | | 2.2 | 2.2 |
| The whole receiver | 22.4 | 24.7 | 23.9 |

A plain batch is read, sealed and sent inside one core's cache. A stream's packet is written to memory that has been out of use, and sealed from it milliseconds later, often by another core.
That is two passes over 22 GB at the 5 to 6 GB/s that these figures imply for one core. The bookkeeping, planning and acknowledgements together, is 1.3 s.
So on a full path no tuning of the code gets within 5% of plain.

| Tried | Gain by itself |
|---|---|
| Keeping a long packet in the buffer that it was read into. **Kept** | The copy was 10.5% of the sender's profile, but part of that moves to the read. `paths4`, Gbit for each CPU-second: 2.76 (2.61 to 3.12) became 3.17 (2.70 to 3.17). Plain has 3.22 (3.09 to 4.14) |
| Prefetching the body after next in the cipher's batch. **Kept** | A cold batch: 22.5, 11.1, 14.1 µs became 18.2, 7.7, 7.9. One body ahead: 12.5, 8.9, 8.8. On `paths4` it is unproved: 2.87 (2.76 to 3.19), against that 3.17 |
| An acknowledgement every 2 ms, not about every 0.5 | None: 2.94 (2.89 to 3.31) against 3.08 (2.95 to 3.51) on `main` |
| The short queue above | 3.15 (3.05, 3.26) against 2.85 (2.76, 2.93), for a point of capacity. Plain had 3.70 |

## So streams were first used only where they gain

The first rule, *plain first*, began them if every path's round trip was 3 ms or more, or once losses with no standing queue had gone on for 0.2 s, and never beside 128 other transfers.

| Two seeds, in turn | Off | On |
|---|---|---|
| `main`, Gbit for each CPU-second | 4.28, 4.42 | 4.04, 4.05. One earlier seed had 3.72 against 3.82 |
| `unshaped8` | 4.67, 5.25 | 4.89, 5.04 |
| `flows1000` | 1.79, 2.07 | 1.92, 1.95 |
| `busy/300/open` | 3.17, 3.37 | 2.69, 3.02 |
| `busy/100/shaped` | 1.03, 1.08 | 0.92, 0.96 |

Its price was a slow start on a short lossy path, since TCP had met losses before its stream began: `main-loss` [fell to 38 to 58%](checks/windows-timed.md). It is in `experiments/repair`.
The second rule, *streams first*, begins with streams, and ends them after 0.4 s unless it has found such losses.

| Four seeds of 4 s, in turn | Plain first | Streams first |
|---|---|---|
| `main-loss`, % of capacity | 75, 71, 67, 73 | 88, 85, 88, 94 |
| `main`, Gbit for each CPU-second | 4.05, 3.92, 4.30, 3.72 | **3.20**, 3.97, **3.26**, 3.86 |
| `main`, TCP's retransmissions | 1,650 to 3,291 | 0, 20,316, 2,104, 19,346 |

By the CPU, two of those runs took `main` for lossy. In the others, the likely cause of the retransmissions is that a stream sends its whole queue as it ends.
Counting every loss in those 0.4 s, with a queue or without, took `main` for lossy in all of three runs. The windows overflowed its queues, and lost 0.6%.
Under streams first, `unshaped8` has 37.8 Gbit/s twice, against 39.6 and 39.1 with streams off. `flows1000` has 19.6 and 16.8, against 23.8 and 18.3.

In `flows1000` the hosts' cores are the limit, and no path is. Windows grew to 150 to 310 MB, since a wait in a socket is not the path's delay, and over 300,000 packets were dropped at the sender.
The likely cause is that a peer's 256 MiB was full, as the legs were not backlogged. The limit of 128 avoids that case, and does not cure it.

## Wrong guesses

- **"The sender knows when the receiver has lost its state."** It went by epochs. But a receiver also forgets a peer with their last tunnel, and a stream that was carried to the next was delivered twice. The independent check found it.
- **"A stream that lasts 3 s outlasts any failover."** It ended just after taking TCP's third retry, and a transfer stalled for 3.9 s. Now a packet that finds a stream stalled for 1 s ends it, and leaves a tail.
- **"One drop at a time bounds the queue."** After a fall from 60 to 2 Mbit/s it lasted 3 s, and TCP's retransmission waited behind it. Simulated stalls were 3.0 to 5.5 s.
- **"A downgrade changes the Hello."** Both builds can call themselves `0.1.0+dev`, and da8302b cannot see the flag that it would have to withdraw. So every handover withdraws it.
  Under load, to da8302b and back, 86 chunks were then refused, and TCP stalled for 54 ms.
- **The first figure for not copying**, 3.63 against 3.20, was noise. A missing call had left it unused, which only the profile showed.

## Checks with it on

- `lanelab chaos` held every promise for 60 s with all transfers as streams, and for 10 minutes on paths of 10 ms, where TCP waited at most 2.17 s after a fault of a path or link. Both runs came before it could see reordered TCP.
- Race-detector builds carried transfers both ways at 0.5% loss, through a renewal and a close, with no report.
- Of 70 end-to-end tests of lanes, order, failover, upgrades, caps and ECN, with all transfers as streams, 66 passed. Two failures were not of streams: timers that `mesh` left behind, and an interrupted upgrade that stalled a Nebula's transfers as long.
  The other two are below.

## What is left

- **CPU.** Full, clean paths [get 10% less for each CPU-second](clean-lan.md).
- **`TestOrderOfWholeAndFragmentedDatagrams`**, without `CAP_BPF`, once had 4 UDP datagrams out of order, at a load of over 300. Neither daemon dropped any, and UDP is never a stream. In 20 more runs, half of them with streams, none was out of order, and one with streams lost 1,411. The cause is not known.
- A flow's first 24 KiB, and the flight at a sender's upgrade, are not repaired.
- The metrics sum windows and repairs over all lanes, to bound their series. `status PEER` and `top` have each lane's.
