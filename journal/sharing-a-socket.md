# Two workers for a lane on a wide host

**Problem.** [Near 100 Gbit/s](hundred-gigabits.md) each lane's one receiving worker is busy throughout, while a third of the cores idle. A socket with a backlog is shared only while at most four workers are active.

**Sharing up to 16 workers gives `fabric100` 1.15 times the rate, for 9% more CPU a byte. It is not in the product**: time ran out before its costs, below, could be traced. [The patch](../experiments/cpu) is kept.

Release builds in turn, on a 32-vCPU EPYC VM that ran nothing else, though its vCPUs waited up to 3% of the time. Medians of three runs of 3 s. The variants share their seeds, and da8302b had others.
"Per CPU" is Gbit for each CPU-second of both daemons, and "starved" the longest that a transfer had under a third of its share of the paths.

| `fabric100` | Gbit/s | Times da8302b | Per CPU | Busy cores | Retransmits | Starved s, each run |
|---|---|---|---|---|---|---|
| da8302b | 34.6 (33.8–35.6) | | 2.24 | 20.0 | 0 | 1.1, 1.3, 1.7 |
| 6df7c33 | 37.5 (37.4–39.5) | 1.08 | 2.47 | 19.7 | 1 | 1.5, 0.8, 2.1 |
| Shared up to 16 workers | 43.1 (43.0–43.9) | **1.25** | 2.26 | 24.1 | 4 | 0.6, **3, 3** |
| And a worker is called when datagrams have waited 1 ms | 43.6 (43.6–44.0) | 1.26 | 2.16 | 24.7 | 276 | 0.6, 3, 1.3 |
| And nobody spins for the turn to write | 42.0 (41.4–42.1) | 1.21 | 2.19 | 23.9 | 442 | 0.7, 3, 0.7 |

| `unshaped8`, in the same order | Gbit/s | Per CPU |
|---|---|---|
| da8302b | 35.7 (34.9–35.9) | 2.38 |
| 6df7c33 | 35.3 (35.0–35.5) | 2.52 |
| Shared | 35.1 (**27.6**–35.2) | 2.56 |
| Called by age | 35.4 (35.0–36.1) | 2.59 |
| No spin | 35.5 (32.0–35.7) | 2.58 |

- **Open:** in two runs of three some transfer was starved throughout, and one run of `unshaped8` lost a fifth. Neither was traced.
- **Calling by age**, [an earlier next idea](workers.md#when-to-call-another-worker), adds 1% for 5% more CPU. Leaving out the spin saves almost no CPU.
- **Wrong guess:** that `unshaped8` has the same limit. No variant made it take more cores. With one transfer to a lane, the limit may be the sender's queue or TCP's window. Sharing queues (`_Q16`) was built and not timed.

## Where the time goes

One profile each of d54ce73, on 6 cores of a busy Zen 5, as % of all samples. In single runs there `unshaped8` had 4.5 to 4.6 per CPU, and da8302b 3.8.

| In the daemons | `unshaped8` | `flows1000` |
|---|---|---|
| The cipher | 14.0 | 7.4 |
| Our Go code and the runtime | 11.6 | 19.0 |
| Reading the device; its copy | 6.5; 4.3 | 5.2; 2.2 |
| Sending; its copy and zeroing | 10.0; 3.6 | 7.7; 2.2 |
| Receiving; its copy | 6.6; 4.3 | 3.8; 2.0 |
| Writing the device; its copy and zeroing | 10.0; 3.1 | 16.7; 2.3 |
| Softirqs, mostly around the interrupts of the lab's RPS | 15.0 | 15.0 |
| Waiting and the rest | 3.7 | 6.6 |
| **In all** | **77** | **81** |

With no Go code at all, `unshaped8` would gain 1.18 times and `flows1000` 1.3. In the first no Go function has over 0.5, and GSO batches are nearly full: 24,500 sends, acknowledgements included, carried what needs 18,700.
In `flows1000` two thirds of the data's reads hold 2 to 4 KiB, which is TCP's choice. It also retransmitted 58,000 and 93,000 segments in two runs of 5 s while cores idled, which was not traced.

The two copies out of the kernel cost over twice what the two into it do. A guess is that the megabytes which stand in the sockets push both out of the cache. Bounding a lane's flight where the hosts are the limit would test that.
