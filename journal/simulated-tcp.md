# TCP in the simulation

## The problem

Path control at 70a696f was tuned in a lab with no jitter and next to no delay, one run at a time, in real time. The
[simulation](simulation.md) was quick and repeatable, but sent only UDP at fixed rates. It could not show what path control is for: how
much of a fabric TCP gets, and what a move, a queue or a probe costs it. No test ran TCP together with a failover on the virtual clock.

## The choice

`internal/sim/tcp` is a model of Linux's TCP, written from the RFCs and from knowledge of Linux's defaults. Its segments become real
IPv4 packets with virtio headers, and pass through the real data path, cipher included. Every byte that leaves a tunnel is compared.

| Option | Why not |
|---|---|
| A fluid model: rates and queues as equations | Nothing would pass through the data path, so stragglers, holds, markers and real probes would cost nothing |
| gVisor's TCP | It runs on goroutines, whose order is not seeded |
| Only the lab | One seed takes real time for each subject, and its result depends on what else the machine does |

None of the three was built.

| It has | It lacks |
|---|---|
| Handshake, FIN, delayed and quick acknowledgements, GRO | A receive window; a client that opens and then receives |
| Slow start, HyStart, CUBIC, proportional rate reduction | ECN; restart after idle |
| BBR version 1, with the allowance for aggregation | BBR's detection of policers |
| SACK, RACK, tail-loss probes, timeouts that double, undo by timestamps | D-SACK and F-RTO |
| TSO autosizing and deferral; the 4 MiB send buffer | Any cost in CPU time; a limit on the rate of the host's own link |

## simbench

```sh
go run ./experiments/simbench all --seeds 10 --first-seed 1 --tcp bbr   # --help lists the cases
go run ./experiments/simbench random --seeds 100 --each                 # a row for each seed
go run ./experiments/simbench jitter --first-seed 4 -v                  # a timeline, and the daemons' logs
```

Each seed runs three subjects on the same paths, with the same neighbours:

- **Laneway** has default settings but for an MTU of 1440. Each host has its own clock, up to an hour ahead and 50 ppm off, and reads its sockets 50 µs after a datagram comes.
  It takes 20 µs to send each probe, [which matters](train-spacing.md). The figures below were taken without that.
- **No tunnel** hashes each flow by its own ports. Its packets carry 4.3% more, so on full paths it scores 104.3%. Laneway at 99% of the ideal is then already 5% below it.
- **The ideal** pins each flow, as it starts, to the path where it adds the most, and has a tunnel's overhead. It never moves a flow, so it is no strict bound.
  Laneway can also pass it by 3.5%, when super-packets are large enough to be sent as slices.

| Column | Meaning |
|---|---|
| % of the ideal | Payload that arrived, in order or not, from second 3 to 12 unless the case says otherwise |
| moves, late | The daemons' count of searches and failovers: in the whole run, and while goodput is measured |
| hops | Changes of an endless flow's true path, sampled every 10 ms |
| probes | The daemons' count of probe bytes at the busier site, over the summed rate of the paths |
| control | All datagrams that are not of a data type, as offered to the path where they weigh most. The network counts these itself |
| <bare | Seeds more than 5% below no tunnel |

One seed of `jitter`, with all three subjects for 12 s each, takes 3.2 s of one core. The cipher takes a fifth of that, and the heap of timers a quarter.

## Against the kernel

`sudo go run ./experiments/simcheck cubic bbr` runs transfers for 10 s with no tunnel, on one plain path of the lab (Linux 7.3) and in the model.
Each cell is **kernel / model**. The kernel's CUBIC is the range of three runs and its BBR one run, on a machine with a load of 25 to 45 on
32 cores. The model's is the mean of five seeds. Nothing in the model was adjusted after this comparison.

| Path, round trip, queue | CUBIC Mbit/s, first second | After it | Segments resent | BBR Mbit/s, first second | After it | Segments resent |
|---|---|---|---|---|---|---|
| 100 Mbit/s, 2 ms, 12 ms | 93–95 / 95 | 96 / 96 | 21–23 / 17 | 93 / 95 | 95 / 96 | 314 / 2 |
| The same, 3 ms of jitter | 92–93 / 94 | 95–96 / 96 | 21–72 / 29 | 92 / 94 | 95 / 96 | 1,349 / 173 |
| 200 Mbit/s, 40 ms, 12 ms | 117–131 / 138 | 161–188 / 189 | 187–272 / 283 | 118 / 134 | 189 / 190 | 4,978 / 3,256 |
| 200 Mbit/s, 80 ms, 12 ms | 31–36 / 46 | **76–114 / 138** | 239–370 / 327 | 49 / 60 | 171 / 179 | 7,929 / 5,506 |
| 4 flows, 100 Mbit/s, 40 ms, 5 ms | 50–56 / 53 | **61–80 / 91** | 188–370 / 233 | 70 / 73 | 96 / 96 | 8,120 / 10,264 |
| 4 flows, 20 ms, 0.5% loss | 56–63 / 61 | 32–35 / 35 | 180–214 / 182 | 84 / 86 | 96 / 96 | 7,320 / 5,738 |
| 5 ms, 3% loss | 0–9 / 15 | 9 / 12 | 223–259 / 322 | 88 / 93 | 94 / 95 | 2,765 / 2,599 |
| 5 ms, a policer of 5 ms | 69–74 / 83 | 75–77 / 84 | 254–277 / 182 | 91 / 94 | 95 / 96 | 5,306 / 11,692 |
| 500 Mbit/s, 120 ms: the send buffer | 11–15 / 15 | 186–187 / 186 | 0 / 0 | 6 / 10 | 185 / 185 | 0 / 0 |

| Stall in ms, when the path is dead for | CUBIC | BBR |
|---|---|---|
| 100 ms, at a round trip of 5 ms | 253–258 / 244 | 267 / 285 |
| 1 s, at 5 ms | 1,545–1,604 / 1,519 | 1,621 / 1,560 |
| 500 ms, at 40 ms | 873–901 / 848 | 838 / 821 |

Where they differ:

- **The model's CUBIC does better on long paths with shallow queues**, by 14 to 80%. The lab's delay passes through a process, which on a busy machine
  releases packets in bursts. With 2 to 4 ms of jitter the model falls from 138 to 114–123 and from 91 to 87, so that explains only a part. The rest is
  not known. Take the simulation's price for a CUBIC loss at 80 ms as the least that it can be.
- The lab's transfers deliver their first byte half a round trip later, which lowers its first second on long paths.
- The model's BBR loses less on a short path, and twice as much at a policer, which it does not detect. Its goodput is the same.
- BBR favours latecomers until its first ProbeRTT, and the model overstates that. Three flows that start 800 ms apart on 100 Mbit/s at 5 ms get
  18–20, 34–42 and 34–41 Mbit/s from the kernel, and 11–12, 32–35 and 50–52 from the model. So `fairness` with BBR starves a flow even for the ideal.

## Path control at 70a696f

Seeds 1 to 10, and 1 to 100 for `random`, which draws CUBIC or BBR. Shares of the ideal are the median, then the worst. The other columns are CUBIC's.

| Case | CUBIC | BBR | No tunnel | Moves | Probes, worst | Its own figure: median, worst |
|---|---|---|---|---|---|---|
| `clean` | 100, 100 | 100, 100 | 65 | 14 | 0.2% | |
| `jitter` | **62, 62** | 88, 65 | 65 | 2 | 0.1% | |
| `wan40` | **62, 54** | 99, 78 | 66 | 54 | 0.1% | |
| `wan80` | **51, 40** | 90, 66 | 75 | 42 | 0.1% | |
| `random` | **85, 15** | | 77 | 40 | 13% | 5th percentile 35; 43 seeds are more than 5% below no tunnel |
| `pauses` | 103, 103 | 103, 103 | 66 | 20 | 0.0% | |
| `wide` | **25, 25** | 25, 22 | 68 | 43 | 0.2% | |
| `reroute` | 94, 74 | 83, 62 | 65 | 23 | 0.1% | In half of the seeds or more, 95% is not reached in 8 s |
| `policers` | 96, 86 | 74, 69 | 65 | 62 | 0.6% | |
| `both` | 98, 97 | 95, 86 | 74 | 37 | 0.1% | |
| `cold` | 100, 99 | 100, 75 | 65 | 16 | 0.2% | 330, 430 ms to 80%; the ideal 40 |
| `warm` | 100, 98 | 100, 72 | 65 | 22 | 0.3% | 190, 360 ms to 80% |
| `udp` | 98, 80 | | 83 | 13 | 1.8% | 1.9%, 20% lost |
| `skew` | 100, 100 | | 100 | 5 | 0.1% | None lost |
| `calls` | 100, 100 | 100, 100 | 70 | 59 | 0.2% | p90 of 14, 19 ms; the ideal 1.0 |
| `settling` | 100, 100 | 100, 100 | 70 | 61 | 0.2% | 1.8, 2.1 moves a lane in 10 s |
| `fairness` | 100, 87 | 86, 74 | 91 | 25 | 0.2% | 250, 1,250 ms under a third of a share |
| `clients` | 92, 90 | 92, 91 | 104 | 7 | **68%** | 128 lanes. Probes are counted as offered, and the full queue drops most |
| `lossy` | 82, 75 | 98, 97 | 108 | 32 | 0.5% | The ideal stands for Nebula, which passes late packets on |
| `zipf` | 75, 72 | 71, 68 | 68 | 343 | 2.8% | 512 lanes |
| `skew-tcp` | 102, 87 | 89, 70 | 68 | 31 | 0.1% | |
| `unequal` | 94, 84 | 97, 79 | 60 | 99 | 0.6% | |
| `dead` | 100, 100 | | 75 | 3 | 0.0% | Stalls of 131, 151 ms |
| `dead-stock` | 100, 100 | | 75 | | | 295, 362 ms |
| `flap` | 100, 94 | | 92 | 2 | 0.1% | 0%, 6% lost from 3 s after the fault |
| `flap-stock` | 66, 64 | | 92 | | | 35%, 37% lost |

It shows most of what the lab had shown of the same code: 54–87% with jitter, 36–78% at 40 ms, 28% on 32 paths, calls at 15–18 ms, and 18–36% lost to
Nebula on a lossy path. **Three of the lab's failures do not appear**, so a good score on these proves little:

- `pauses`. The lab's 45–60% came on a machine that was short of CPU. Stopping each whole host for 3 ms at a time, at a fifth of the rate, does no harm.
- `skew`. The lab lost up to 60% at 2 Mpps. At a hundredth of that rate, and with no cost in CPU, nothing is lost.
- `both` with CUBIC, where the lab had 84% of capacity and the simulation has 93%.

## A wrong guess

The first ideal put each transfer's acknowledgements on the path of its data. With transfers both ways, Laneway then scored 115%: each
pair of transfers queued behind each other's acknowledgements, and the ideal got only 1,201 of 1,467 Mbit/s. With the acknowledgements one path
further on it gets 1,396.
