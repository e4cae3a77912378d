# The night: where the time goes

**A farm's night takes 1.62 to 1.67 times its limit, where e3a2b90a takes 1.78 or more.** The gain is in frames. The render hosts' shared cores are still nearly full, and caches wait for one path.

[The night's tail](night-tail.md) has since traced the caches, the stalls and the slow calls.

Every earlier headline was of one pair, on links that pass super-packets whole. `lanelab night` runs 900 real daemons on links that carry datagrams one by one. [The lab's page](../docs/lab.md#night) defines the job and each row.
The limit is the busiest trunk's bytes over its rate, at 1,440 bytes of payload in 1,500. No disk is involved.

## With trains and trunk budgets

a3211c77 against e3a2b90a, on a 32-vCPU Zen 3 VM with Linux 6.18 and the release's cipher. They took turns on the fresh seeds 25155 to 25157. Times are in seconds, and cells are the range of the three.
Neighbours stole up to 30% of some cores in e3a2b90a's first run, which is in brackets where it lies outside the other two. Every other run lost 5% or less.

| a3211c77 | Start | Scenes | Frames | Caches |
|---|---|---|---|---|
| The limit | | 12.3–12.8 | 5.9–6.1 | 6.0 |
| Half of the hosts are done | 3.8–4.5 | 8.2–8.3 | 5.2–5.5 | 12.4–13.2 |
| 90% | 5.0–6.0 | 12.7–12.8 | 6.9–7.2 | 16.5–17.6 |
| The last | 5.3–6.3 | 15.1–16.1 | 7.6–8.2 | 16.5–17.6 |
| The first 90% of hosts, % of their time: computing | 2 | 2 | 2 | 37–40 |
| Waiting for a core | 15–16 | 96–98 | 98 | 15–21 |
| For the trunk, a window or the peer | 82–84 | 0–2 | 0 | 39–48 |
| Why the last tenth were last | | 87 of 90 or more awaited a core | All did | One large file |
| The busiest trunk: idle until its 90% | | 1.5–2.0 | 1.1–1.5 | 10.3–11.3 |
| Idle after that | | 0.6 | 0.2–0.4 | 0 |
| Carrying headers, probes and repeats | | 0.6–0.7 | 0.3 | 0.2–0.3 |
| Cores, % busy: the busiest filer's; the render hosts' | 19–24; 94–95 | 68–73; 92–93 | 78–81; 95 | 44–46; 27–28 |

| | Scenes: e3a2b90a | a3211c77 | Frames: e3a2b90a | a3211c77 |
|---|---|---|---|---|
| **Times the limit** | 1.19–1.21 (1.33) | 1.22–1.25 | 1.72–1.88 (3.34) | **1.29–1.35** |
| Dropping, % | 7.3–8.5 (13.2) | 0.8–1.0 | 2.6–3.2 (3.6) | 1.3–2.1 |
| TCP resends, % | 9.4–10.3 (14.0) | 0.5–0.7 | 8.1–9.1 (9.3) | 0.5 |
| Calls, ms over the round trip: median | 35–37 | 17–18 | 34–38 (40) | 17–20 |
| The slowest 1% | 645–747 (1,566) | 613–686 | 730–864 (1,349) | 681–836 |
| Jobs that stalled, of 1,788 | 6–11 (159) | 19–29 | 18–20 (35) | 0–1 |
| CPU-seconds a Gbit: the busiest filer | 2.0–2.1 | 2.0–2.1 | 3.4–3.5 (3.3) | 2.3–2.4 |
| Render hosts | 4.7–4.8 (5.2) | 4.2 | 6.7 (8.4) | 4.8–5.0 |

| Times the limit | Scenes | Frames | Caches | The night |
|---|---|---|---|---|
| e3a2b90a | 1.19–1.21 (1.33) | 1.72–1.88 (3.34) | 2.89–3.14 (2.71) | 1.78–1.80 (2.16) |
| a3211c77 | 1.22–1.25 | 1.29–1.35 | 2.75–2.93 | 1.62–1.67 |
| With `lanes.stripe` | 1.24–1.27 | 1.29–1.36 | 1.87–2.06 | 1.42–1.47 |
| a3211c77 in the earlier rig, on the first seed | 1.18 | 1.61 | 2.67 | 1.65 |

- **Scenes gained no time**, though the trunk drops a ninth as much. A few more jobs stall than before.
- **The slowest calls are as slow as ever**, and it is not the lab's traffic: on loopback they took 15 ms or less. The daemons' wait for a core is the likely cause, and was not traced.
- **Striped caches seem to have got worse.** Their trunk drops 6 to 8%, and is idle half of the time. One run at 15f738e4 had 1.43 and 0.9%, with the traffic at nice 0. This was not traced either.
- **The earlier rig agrees on the whole night, and not on frames**, where it dropped 17.5%. It still starves its traffic, as [the lab did](#the-stalls-were-the-labs).

## The first table, of e3a2b90a

**Its stalls and slowest calls are mostly [the lab's own](#the-stalls-were-the-labs), and its times are too long.** The table above has that build again.

A quiet 32-vCPU Zen 3 VM on Linux 6.18, with the release's cipher. Seeds 1466 to 1468 were fresh, and the subjects took turns on each. Times are in seconds. A single figure is of seed 1467, the best night of the three, and a range is of all.

| | Start | Scenes | Frames | Caches |
|---|---|---|---|---|
| GB | | 4.5 | 2.2 | 2.2 |
| The limit | | 12.1 | 6.1 | 6.0 |
| Half of the hosts are done | 4.0 | 11.5 | 8.1 | 10.4 |
| 90% | 5.4 | 15.9 | 9.8 | 16.0 |
| The last | 5.6 (5.6–8.7) | 19.1 | 11.4 | 16.0 |
| **Times the limit** | | **1.31–1.63** | **1.88–2.62** | **2.67–2.80** |
| The first 90% of hosts, % of their time: computing | 2 | 2 | 2 | 68 |
| Waiting for a core | 11 | 83 | 97 | 20 |
| For the trunk | 0 | 0 | 0 | 0 |
| For a window or one path | 0 | 3 | 1 | 13 |
| For the peer, or in the start to be launched | 86 | 12 | 1 | 0 |
| Why the last tenth were last | | All 90 had stalled | All 90 awaited a core | One large file |
| The busiest trunk: idle until its 90% | | 4.8 | 3.9 | 9.8 |
| Idle after that | | 1.5 | 1.2 | 0 |
| Carrying headers, probes and repeats | | 0.7 | 0.4 | 0.2 |
| Dropping, % | | 5.2–6.2 | 1.1–1.7 | 0 |
| Datagrams for each segment, both ways | | 1.44–1.50 | 1.76–1.82 | 1.50–1.56 |
| Calls, ms over the round trip: median | | 21–36 | 51–120 | 2 |
| The slowest 1% | | **1,537–2,705** | **1,993–2,361** | 22–23 |
| Jobs that stalled for over 3 s, of 1,788 | | **742–1,313** | 0–6 | 0 |
| CPU-seconds a Gbit: the busiest filer | | 2.0–2.4 | 3.5–3.8 | 2.2–2.3 |
| Render hosts | | 5.8–7.0 | 8.0–8.5 | |
| Cores, % busy: that filer's 4 | 20 | 58–68 | 82–86 | 49–52 |
| The render hosts' 14 | 95 | 99–100 | 100 | 35 |
| The fabric's 9 | 23 | 71–77 | 74–77 | 52–53 |
| Stolen, % at most | 0 | 3 | 3 | 0 |
| Packets that the fabric delivered 1 ms late, % | 0–1.3 | 0.4–0.8 | 0.8–1.7 | 0 |

| Times the limit | Scenes | Frames | Caches | The night |
|---|---|---|---|---|
| Default | 1.31–1.63 | 1.88–2.62 | 2.67–2.80 | 1.92–2.00 |
| `lanes.stripe` | 1.32–1.74 | 1.62–1.82 | 1.37–2.24† | 1.41–1.84 |
| No tunnel | 1.14–1.21 | 1.15–1.32 | 2.43–3.98 | 1.47–1.91 |
| The default, in an earlier rig that shares no code with the lab | 1.22–1.50 | 1.93–1.96 | 2.52–2.55 | 1.72–1.86 |

† The third filer then had two cores of its own, which also took its packets. The smaller sites now share five.

| With no tunnel | Scenes | Frames | Caches |
|---|---|---|---|
| Half, 90% and the last | 7.7, 11.5, 13.8 | 4.6, 6.0, 7.2 | 9.1, 14.6, 14.6 |
| Waiting for the trunk, a window, the peer, % | 89, 6, 4 | 89, 9, 2 | 0, 100, 0 |
| Dropping, % | 5.7–6.3 | 4.7–4.8 | 0–0.1 |
| Calls, ms over the round trip: median; the slowest 1% | 20; 74–135 | 20; 44–46 | 0–1; 29–36 |
| Jobs that stalled | 0–1 | 0–2 | 0 |

No byte was wrong, and no promise broken, in any run.

### What it shows

- **The machines are busy, so each needs less to do.** A render host's daemon computes for 2% of the time. But 894 share 14 cores, so it nearly always has a thread waiting. At the limit those cores allow under 4 CPU-seconds a Gbit, with the kernel's receiving and the applications.
- **Drops do not make the tail.** Plain TCP loses as much on the same trunk, and has no stalls and calls within 135 ms. We had guessed that a full queue alone sent calls to TCP's timer. We then blamed the daemons, and were mostly wrong again.
- **The filer is the next wall in frames**, at 85% of four cores while the trunk is 40% idle.
- **Caches wait for their paths**, with or without a tunnel. Four connections use four of eight, and the largest file alone needs 2.4 times the limit on one. Only striping removes that.
- **The shared cores belong to the lab.** A real farm's hosts have their own, so these figures are the worst case of a farm whose cores are busy rendering.

### Agreement with the earlier rig

That rig draws the same night from the same seed, and ran in turn with the lab. The ranges overlap in scenes and frames, and its CPU a Gbit (2.1–2.2 and 3.3 at the filer, 5.8–6.5 and 8.8–9.0 at render hosts) and stalls (590–1,007) are the lab's.
Its whole night was 3 to 14% shorter. It gives render hosts 15 cores, and runs their kernels' receiving on its fabric's. The lab gives them 14, and charges them for it.

## The stalls were the lab's

The first table blamed Laneway for a thousand stalls, and for calls of 2 s. Later builds cut TCP's resends from 6% to 0.4%, and the stalls stayed. Hosts spent a third of their time awaiting the peer, and frames, whose stalls are timed from the server's read, had none.

Both ends of all the traffic are one Go process, in the lab and in the earlier rig. Its 14 threads took turns with 13,000 of the daemons'. So we added a control: the same calls on loopback, through no daemon and no fabric. These are scenes at e3a2b90a, in turn on two seeds.

| The traffic's nice value | Times the limit | Calls, p99 ms | On loopback | Stalled jobs | Dropping, % | CPU-s a Gbit at render hosts |
|---|---|---|---|---|---|---|
| 0, as the daemons' | 1.49, 1.43 | 1,709, 2,189 | **1,703, 2,109** | 1,223, 589 | 4.7, 5.8 | 6.0, 5.9 |
| -15 | 1.27, 1.17 | 730, 738 | 53, 184 | 10, 1 | 7.5, 9.0 | 4.9, 4.7 |
| -20 | 1.30, 1.19 | 731, 675 | 51, 27 | 6, 2 | 7.6, 8.9 | 4.7, 4.7 |

On a farm each host's application is a process of its own. 894 of them would weigh 64 times as much as 14 threads, which is nice -19, so the lab now runs at that. The control stays in the table.
**The first table, the untidy nights and the pushing were all measured at nice 0.** Their times, calls and stalls are too bad, and so are the earlier rig's.

## Untidy nights

These are of 15f738e4, which keeps streams on in a crowd and sends them in trains, and has no budget for a trunk yet. Each is one run on a fresh seed, on the same kind of VM, so small differences mean nothing. No byte was wrong in any.

| Times the limit | Scenes | Frames | CPU-s a Gbit at render hosts | Also |
|---|---|---|---|---|
| The default, while profiled | 1.59 | 1.93 | 5.4; 6.2 | TCP resends 0.4 and 0.2% |
| One connection, and a busy loop on each core | 1.38 | 1.53 | 3.7; 4.3 | Fewer lanes save more than the loops take |
| Half on Nebula, a path dead, and real clients | 1.43 | 1.70 | 6.1; 6.4 | rsync, rclone and smbclient took 3 to 18 s, and were exact |
| The filer and a lighthouse killed at the peak | 1.74 | | 5.8 | The longest stall was 18.6 s |
| 8 plain transfers on each of two trunks | 1.52 | | 5.0 | They got 162 Mbit/s together |
| Three filers a site, local pulls, unequal paths, both phases at once | 2.21 | | 5.9 | 7.9 GB |

Striped caches took 1.43 times their limit, with the smaller sites' five cores 77% busy.

In profiles of 100 render hosts, workers had 48 to 54% of the time, Go's scheduler 16 to 19, and control 10 to 12. System calls were 37 to 48% of it all. At the filer, workers had 71 to 74%, and the lanes' ticks 15 to 18.

## Pushing it

One run each, of the same build and on the same VM.

| Times the limit | Scenes | Frames | What gave first |
|---|---|---|---|
| Paths of 277 Mbit/s, or 8.3 Gbit/s in all | 1.77 | 2.31 | The render hosts' 14 cores, at 100%. The filer's were 74 to 79% busy, and the fabric kept up |
| The same with no tunnel | 1.50 | 1.50 | The fabric: 9 to 14% of its packets were 5 ms late |
| 1,800 hosts, two connections | 1.95 | 2.54 | The same cores. The start took 14 s |
| 3,000 hosts | | | Not run. A daemon has 15 threads, so 1,800 had 27,500 of the 32,768 that this kernel allows, and 20 GB |

**Each time it was the machine that gave first, and how soon is Laneway's doing.** At 2.8 times the rate, a render host's Gbit cost half as much (2.6 and 3.4 CPU-seconds), and with twice the hosts 1.4 to 1.8 times as much.
So much of the cost goes with the time that a host is busy, and not with its bytes. A filer at 20 Gbit/s was not tried: at 1.1 to 1.4 CPU-seconds a Gbit it would need over 20 cores.

Going further needs more machines, so `--machines` spreads the night. The question for them is what gives once each render host has a core to spare. That has not been run: only six labs on one machine have.

- **A packet crosses its trunk on one machine**, since a queue cannot be shared. It travels there and on in batches over TCP. A kernel tunnel would be less code, but would pay the VMs' network for each datagram.
- **Every machine runs the same steps**, and they meet between them. So there is no agent, and no clock to agree on.

## Making the fabric keep up

The earlier rig delivered 16 to 29% of plain TCP's packets over 5 ms late, which made no tunnel look worse than it is (1.29–1.55 in the crowded phases, with calls of 500 to 900 ms). The lab's first try was no better. These are of scenes with no tunnel, one run each:

| Design | Fabric's cores, % busy | 1 ms late, % |
|---|---|---|
| Delay lines and traffic in one process, on 9 cores | 94 | 54 |
| The lines' threads at the highest priority | 95 | 49 |
| And a tick of 300 µs, for 100 | 91 | 41 |
| The lines in a process of their own, with the traffic on the render hosts' cores | 88 | 47 |
| And filers receive on their own cores | 85 | 21 |
| And so do render hosts | 84 | 12.5 |
| And a tick of 250 µs (not kept) | 75 | 14.5 |
| **And 16 cores, which a farm with no daemons can spare** | 64–66 | **1.6–3.5**, and 0.1–0.2 by 5 ms |

- **An interrupt between cores is dear in a VM.** The router used to take each packet on another core, to keep flows in order. On four cores, sending and ending those interrupts was 35% of all time, and the load fell from 79 to 52% without them. The night's router now forwards on the sender's core, as every row above does.
- **The lines need their own process.** Pinning their threads is not enough in Go: a collection or a preemption makes them wait for threads on the full cores. We argued that from the runtime's design, and did not time it.
- **Hosts must take their own packets.** Otherwise each acknowledgement runs the sender's TCP in the line's thread. We had expected that interrupt to cost more than it saved.

## What the time's split cannot say

The scheduler counts each thread's wait, so a daemon with one starved thread counts as waiting for a core even while its bytes queue in the trunk. The rest is shared out by `TCP_INFO`'s busy and limited times, and by whether the trunk was 90% full in each 100 ms.
From outside the daemon, its window cannot be told from one full path. Sampling 5,000 sockets and 10,000 threads during the burst would have loaded the cores that it measures, so each is read once, when its host is done.
