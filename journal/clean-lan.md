# Winning the clean LAN back

**Problem.** With windows, `main` had [88% of capacity against da8302b's 99](checks/main-job-timed.md) in one quiet run, and spent up to 28% more CPU on a byte.

**The rate is back. Gbit for each CPU-second rose from 82% of da8302b's to 90%, which misses the 95% asked.** The cause was [the rule](cost-of-streams.md#a-queue-that-is-hardly-there) that told TCP to slow down as soon as any queue stood at the sender. It now allows 3 ms.

## How it was found

A line for each round of each window, on 8 busy cores, showed TCP being cut when its packets had waited 1.5 ms. It then had about 1.2 MB in flight at the peaks, which is 4 ms of a path.
The round trip through both hosts' workers is 2 to 3 ms of that, and varies as much. In 60 to 70% of the time the window was not the limit, and the path carried about 1.8 of its 2.37 Gbit/s.
With 3 ms allowed, that was 21% of the time. da8302b lets TCP fill the path's whole queue.

The rule had been chosen on `paths4`, where a lane has two transfers, so that a cut takes half as much. It was judged by CPU alone.

## The options

Plain builds in turn, on a quiet VM with 32 EPYC vCPUs. Three runs of 4 s from idle, with the same seeds for all. [The patch](../experiments/cpu) has each variant.

| `main` | % of capacity | Gbit for each CPU-second | Mean, of da8302b's |
|---|---|---|---|
| da8302b | 101, 101, 99.2 | 2.92, 3.00, 2.76 | |
| 667f832 | 95.2, 96.7, 96.3 | 2.25, 2.47, 2.44 | 82% |
| The same with windows off | 99.9, 99.4, 99.6 | 2.60, 2.84, 2.82 | 95% |
| **A queue of 3 ms** | 99.8, 101, 99.3 | 2.32, 2.76, 2.74 | 90% |
| And the pace makes up 3.5 ms of lateness, with 6 ms of slack in the window | 99.4, 100, 101 | 2.45, 2.67, 2.62 | 89% |
| Or an Ack every 3 ms, 4 ms of slack, and a lead of 1.5 ms after overflows too | 98.9, 101, 99.8 | 2.50, 2.81, 2.70 | 92% |
| The last, and 3.5 ms of lateness, without the queue | 94.9, 98.9, 95.8 | 2.32, 2.59, 2.54 | 86% |
| Repair with no window or pace, and TCP told of each loss | 99.2, 99.5, 99.2 | 2.20, 2.73, 2.46 | 85% |

| Gbit/s; for each CPU-second | `unshaped8` | `fabric100` |
|---|---|---|
| da8302b | 34.4, 38.4, 38.9; 2.79, 2.60, 2.71 | 38.7, 39.0, 40.5; 2.47, 2.56, 2.55 |
| 667f832 | 34.0, 34.3, 37.2; 2.98, 2.91, 2.82 | 42.2, 41.9, 43.7; 2.45, 2.50, 2.49 |
| The same with windows off | 43.7, 41.0, 42.6; 3.15, 3.06, 3.15 | 42.4, 45.7, 44.0; 2.68, 2.89, 2.77 |
| A queue of 3 ms | 34.6, 35.1, 37.4; 3.00, 2.99, 2.80 | 42.5, 40.5, 43.6; 2.45, 2.44, 2.50 |

A second sitting, with six runs each, showed that the 92% was chance. Means on `main` were 2.64 for da8302b, 2.38 with the queue, 2.39 with the rarer Acks too, 2.37 with the lead, and 2.38 with timers on a grid of 1 ms.
With the queue, every run had 18.2 to 18.4 Gbit/s, and da8302b 18.3 to 18.4.

## What it costs elsewhere

| In turn | Before | With the queue | da8302b |
|---|---|---|---|
| `main-loss`, Gbit/s | 16.7, 17.9, 17.8 | 17.7, 18.1, 18.2 | |
| `main-wan`, in 6 s | 16.2, 13.8, 14.9 | 16.6, 16.8, 15.8 | |
| `unshaped8`, with the log of rounds on | | 35.3, 34.8, 35.3 | 36.8, 37.3, 36.9 |
| On 8 busy cores: `loss40`, % | 101 in three | 101 in three | |
| `main-policer`, % | 62, 68, 77 | 86, 62, 77 | |
| `rpc-full`, median ms | 4.4, 5.0, 2.8 | **5.3, 6.2, 3.7** | |
| The same, on other seeds | | 4.2, 5.4, 4.8, 5.1, 5.6 | 3.9, 5.9, 4.4, 3.7, 5.1 |
| Their 99th percentiles | | 13.7 to 16.8 | 12.0 to 14.6 |

The change does not reach a round trip of over 11 ms, so `main-wan`'s gain is noise.
**Calls beside transfers that fill every path take 1 ms longer** on those cores, and about 0.4 ms longer than at da8302b. Paths and cores that idled are now full. They were not timed on the quiet machine.

## Wrong guesses

- **That the pace and its timer were the cost.** With no window at all, `main` is no cheaper.
- **That a packet which waits costs more.** Sealing takes as long as at da8302b, though [an earlier profile](cost-of-streams.md) blamed colder memory. Reading the device is slower, 1.04 s against 0.73.
- **That the pace cuts GSO batches short.** Streams sent 6,100 short ones beside 37,000 full, and plain flows 13,000 beside 34,000. With the queue it is 6,800 beside 77,000.

## What is left

[A later entry](queued-chunks.md) found most of this cost.

On `paths4`, before the change, streams added 55 ms of CPU to the 383 that a Gbit costs without: 32 in the kernel, 13 in our code, 5 in the runtime and 5 in the cipher.
No function of ours has over 1.2. Half of the kernel's part is softirqs and their interrupts. An earlier profile had the sending of Acks at 6% of the receiver, and planning at 0.83 s of the sender.
That sitting, on 6 cores, had 92 to 99% of da8302b's rate and 94 to 96% for each CPU-second. Its seed 666208919 starved a transfer for 1.7 s, which was not traced.

**`unshaped8`** has 95% of da8302b's rate, and 83 to 88% of its own without windows. The window is never its limit, and is not the cause: with none it had 30.8, 34.9 and 37.7.
The legs' round trip is 1.8 ms, so little waits at the receiver. The guess, untested, is that each queue's one sending worker is the limit. Sharing sources among 16 workers gave 34.5, 43.3 and 38.9, but [has its own open faults](sharing-a-socket.md).

**One striped transfer** on `main`'s paths has 8.1 to 9.9 Gbit/s on the 8 cores, and 7.5 to 11.4 before the change, where 17 was asked. With no window it has 8.3 to 8.9, so that is not the limit. `single` has 13.5 to 17.7 there.

Not tried: Acks that ride with TCP's, Acks that forget old ranges, and a `Reassembly` that is unlocked during the write.
