# Two pools of as few workers as keep up

[Two cores](two-cores.md) has the later rules for calling and resting. This replaces [a thread for each busy source](threading.md). Figures are from machine A of [the roofline](roofline.md), with Go's cipher and default TCP buffers, in
runs of 1.5 to 4 s on one to three seeds. Compare only within a table, and distrust differences under 10%. "Per CPU" is Gbit for each CPU-second, both ends together.

## The problem

The old model had five mechanisms: owners, lingering, helpers, sweeps and naps. It needed naps of 1 ms to afford its wake-ups, and those slowed any flow that
its window limits. It also sized itself by the machine's CPUs, whatever the quota.

## The shape

A worker that does not sleep needs no waking, so keep few of them and keep them busy. All sources wait in an epoll set, armed once. A worker takes what is ready,
runs each batch to completion, and re-arms the source. Data and its acknowledgements then meet on the same few threads, with no rule for it.

| At 70a696f, and after | Gbit/s | Per CPU |
|---|---|---|
| Main job | 18.2, 18.5 | 2.22, 2.07 |
| Main job with one queue, as without `CAP_BPF` | 9.5, 18.5 | 1.72, 1.90 |
| 1 transfer, CUBIC | 7.4, 8.3 | 2.35, 2.39 |
| 1 transfer, BBR | 6.3, 7.2 | 2.61, 2.47 |
| 1 transfer, large buffers | **14.2, 11.2** | 2.44, 2.42 |
| 8 transfers, CUBIC | 37.0, 37.3 | 2.53, 2.56 |
| 8 transfers, BBR | 33.2, 32.6 | 2.56, 2.43 |
| 8 transfers, split on the wire | 27.9, 32.8 | 2.25, 2.49 |
| 2 cores at each end | 12.0, 15.5 | 3.17, 4.03 |
| 1,000 transfers | 24.0, 23.9 | 1.43, 1.30 |
| 64-byte UDP, Mpps | 3.09, 3.35; in a later run 2.87, 2.89 | |
| Small calls beside 4 transfers, median µs | **650, 990** | |
| Main job with 0.1% loss, on B | **3.8, 3.2** | 0.92, 1.33 |

So it is a trade. It was kept for the small hosts, the lone queue, the default buffers and the absence of timers. The old model is in 70a696f.
The row with loss also spans the new path control, and was not traced to either.

Beside the rival on B, under other load, as ratios of Gbit/s for CUBIC / BBR. The iperf3 rows are one run of 2 s each.

| | Go's cipher | The library |
|---|---|---|
| 8 transfers | 2.1 / 2.0 | 2.4 / 1.8 |
| With iperf3; and split on the wire | 2.0 / 1.6; 1.7 / 1.8 | 2.1 / 1.8; 1.9 / 1.4 |
| 1 transfer | 1.5 / 1.2 | 1.7 / 1.4 |
| With iperf3; and split on the wire | 1.8 / 1.3; 1.4 / 1.4 | 1.7 / 1.4; 1.9 / 1.7 |
| 8 transfers, per CPU | 1.14 / 1.19 | 1.47 / 1.52 |

## When to call another worker

| Main job | Gbit/s | Per CPU |
|---|---|---|
| After 200 µs of unbroken work | 18.4 | 1.70 |
| After 1 ms | 17.7 | 2.28 |
| After 3 ms | 12.1 | 3.00 |
| After 1 ms, with spare workers waiting 300 µs in the set | 18.7 | 1.41 |
| *A later run:* after 1.5 ms (kept) | 18.1 | 2.04 |
| A remembered number of workers, raised after 4 or 10 ms of unbroken work | 18.1, 18.5 | 1.92, 1.91 |
| Never more than 4; than 3 | 18.0; 17.1 | 2.37; 2.90 |

Three workers at each end nearly carry the job for 30% less CPU, but only by keeping a queue, and no rule that we tried found that number by itself. The next idea is to steer
by the age of a batch, as CoDel does, and not by how long a worker has been busy. A nap of 200 or 500 µs before parking gave 2.05 and 2.07 against 2.15.

**Wrong guesses.** Workers first parked on one eventfd. A write to it wakes every reader, and the main job took 19 cores. The runtime's monitor was then blamed for the
remaining switches, but yielding to it every 4 ms changed nothing (2.33 against 2.30). A futex for each worker was no better than a channel (2.30 against 2.44).

## One transfer

| Each beside its own control | Gbit/s | Control |
|---|---|---|
| Call a helper as soon as a source has a backlog (kept): CUBIC; BBR | 8.4; 8.1 | 7.7; 5.6 |
| Spin for 20 µs before parking | 9.6 | 9.1 |
| Spin for the turn to send or write, with large buffers; and lock threads | 12.7; 13.1 | 12.4 |
| Pin each worker to its own CPU, in two runs | 10.4, 9.1 | 7.9, 8.2 |
| Give each worker every fourth CPU | 8.1 | 8.2 |

`schedstat` showed the limit. With 87% of the machine idle, our threads waited for a CPU a third as long as they ran, and the application as long as it ran. Both kernels
are booted with `sched_vcpu_pack`, which we take to pack threads onto few CPUs. Pinning escapes that, and the rival pins. We do not: a pinned worker cannot leave a core that a render
has taken, and we had no stock scheduler to weigh that on. The spin for a turn gained a quarter in the old model and nothing here, so it is gone. Why large buffers lose a fifth is not known.

## Light traffic beside bulk

| Small calls beside 4 transfers | Median µs |
|---|---|
| The old model | 640 |
| One pool | 1,480 |
| One pool that serves short batches first | 1,000, but the main job fell to 1.92 per CPU, as acknowledgements went one by one |
| A pool for light sources, with acknowledgements counted as bulk (kept) | 990 |
| That, and `sched_yield` after each bulk batch | 840 |

The yield suggests that woken threads wait behind busy workers. It was not kept, since on a loaded host it gives away a whole time slice.
The last worker of a pool waits in the runtime's poller, which took 1,000 packets a second from 106 ms of CPU a second to 48.

## The lone queue, and small packets

With one queue the main job reached only 14 Gbit/s. A worker that found the set empty parked, while the only source was in another's hands. Putting the queue back straight after
each read gave 18.0, and letting one worker poll while a backlog is being read gave 18.3. Unshaped, one queue carries 21.

For 64-byte UDP, taking a dense queue out of the set while it is served raised the offered rate from 3.53 to 3.97 Mpps, and batches of 256 packets raised the delivered rate from 2.82 to 3.09.

## Forwarded traffic

The device limited super-packets to what one segmented send holds. The kernel cuts a longer forwarded one into single segments, so a container's transfer was read 1,536 bytes
at a time. Without the limit a full super-packet takes two sends, and that cost nothing that we could measure: 18.4 against 18.6 on the main job, and 32.8 against 30.4 split. The limit is gone.

## Cores and memory

Cores are the least of the affinity, the quota rounded down, and `GOMAXPROCS` less one. A mock quota of one CPU gives 4 queues and one worker in each pool. Throttling under a real quota was not measured.

With 8 unshaped transfers each way, the first version held 186 MiB where 70a696f held 136. A read sized for acknowledgements could take 32 super-packets, and those pages stayed resident.
With 16 slots, a limit that only doubles, and one spare parcel, it is 138. The first version levelled off within 90 s; no run of an hour was made. A hub with 7,200 lanes holds 107 MB.
