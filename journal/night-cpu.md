# What a byte costs in the night

**Problem.** At 900 hosts the busiest filer spent 2.0 to 2.5 CPU-seconds a Gbit, and a render host 4.2 to 5.3. The targets are 1 and 3.

## Where it went

534d8a29 on a quiet 32-vCPU EPYC VM, under `perf` with kernel time, one night for each column (`experiments/night-profile`). A sample counts for the first row that has one of its frames. Cells are % of the daemons' CPU.

| | Render hosts, scenes | Frames | Filer, scenes | Frames |
|---|---|---|---|---|
| CPU-seconds a Gbit | 4.8 | 5.2 | 2.3 | 2.5 |
| Interrupts, which are the lab's way to hand a host its datagrams | 31.6 | 15.2 | 13.5 | 36.1 |
| Page faults | 6.2 | 2.7 | 4.6 | 0.5 |
| The collector | 2.7 | 7.2 | 1.4 | 0.9 |
| Chores: the host's load, routes and memory limit | 7.8 | 8.8 | 0.9 | 0.9 |
| Control | 6.6 | 8.6 | 9.2 | 8.1 |
| Go's scheduler and its monitor | 13.1 | 16.9 | 2.0 | 1.4 |
| The cipher | 2.0 | 2.3 | 3.7 | 3.3 |
| Sends | 6.3 | 5.5 | 11.0 | 13.4 |
| Writes to the device, in which TCP runs | 5.9 | 9.4 | 16.2 | 12.7 |
| Reads of the device | 0.7 | 2.4 | 5.3 | 1.6 |
| Reads of sockets | 4.6 | 2.2 | 2.5 | 4.9 |
| Waits, and arming them | 3.2 | 4.3 | 3.7 | 2.1 |
| Our code on the way out | 0.8 | 6.9 | 18.2 | 1.5 |
| On the way in, and the rest | 8.4 | 7.5 | 7.8 | 12.4 |

The first column was the machine's first night, which is always the dearest. Other nights of that build took 4.2 to 4.3 at render hosts.

## The roofline

**The filer's target is out of reach while the lab's links carry datagrams one by one.** Interrupts, sends, reads and writes, nearly all of it the kernel's, are 49% of its time in scenes and 69% in frames. That is 1.1 and 1.7 CPU-seconds a Gbit with a daemon that computes nothing.
For a render host the same rows come to 2.4 and 1.8. The prototype's 0.7 to 1.0 and 2 to 3 were taken in an earlier rig, which ran the hosts' receiving on its fabric's cores. This one charges it to whichever daemon it interrupts.

So the cost goes by events, and not by bytes. A render host has a train about every 30 ms and cold caches each time, so a train of 20 kB costs it about 700 µs, of which the cipher is 15.
These counts are of 100 real hosts on four cores, with the full night's train length and a longer report interval than so few would have.

| For each train | Scenes | Frames |
|---|---|---|
| Datagrams in it | 14 | 11 |
| Writes to the receiver's device | 1.6 | 2.3 |
| TCP acknowledgements | 1.7 | 2.2 |
| Acks | 1.1 | 1.2 |
| Control datagrams, both ways, with those of the start | 1.3 | 1.4 |

A whole train costs its receiver two sleeps and about twenty system calls, of which half are epoll's. TCP hands the filer about 4 kB in each read, as it sizes its super-packets by the connection's rate.

**A wrong guess:** that trains had half their length. In the simulated night at full size, nine in ten are as long as their budget allows, which is 12 datagrams. The rest of the 1.35 datagrams a segment is acknowledgements and control.

## What was kept

| Change | Why | Gain by itself |
|---|---|---|
| No ordinary system call in a chore that runs every second or two (`rawcall`). A light host reads its load every 10 s, unless `status` asks. A worker rouses the monitor only after a dozen rounds with no break | Each such call woke Go's monitor, which naps about sixty times unless it finds all idle. On full cores it seldom does, and it took 10% | 7 to 8% of a render host's CPU, and 12% of its context switches. With only calls to carry, 3.8 ms a second became 2.8, with the last row too |
| Wait for a train whose first read was just full | The next read found nothing, which ended the wait. A fifth of the trains in one trace came in pieces for that | 2%, and 5% of the switches |
| Read the device into the room that a stream has emptied | A sender made two buffers of 550 kB, which was half of what it allocated in frames, and set off a collection | Not timed alone |
| Linger in the kernel only after four brief sleeps | One was enough to wake a second thread, and then to time out | 1 to 4%, and 5 to 8% of the switches |

Those gains are of 96 render hosts that ran different builds in one night, and took each host in turn. Whole nights on that busy machine differed by 10%.

| At 900 hosts, on the quiet VM | Filer, scenes | Frames | Render hosts, scenes | Frames |
|---|---|---|---|---|
| 534d8a29, under `perf`, two nights each | 2.26, 2.05 | 2.49, 2.58 | 4.80, 4.23 | 5.23, 5.68 |
| 5587df1c, two other seeds, on another such VM | 2.11, 1.97 | 2.53, 2.43 | 4.11, 3.84 | 4.78, 4.60 |

**Both targets are missed.** Render hosts gained about a tenth, and the filer nothing. The second row also has that day's other changes.

One pair is no slower. On four shared cores, with six seeds in turn, `unshaped8` gave 16.0 Gbit/s (13.0 to 17.8) against e3a2b90a's 14.6 (11.7 to 16.4), and `single` 13.7 (11.8 to 15.3) against 10.8 (9.7 to 12.1).

## What lost

The same two seeds, in turn with the last row above. That took 1.21 and 1.19 times its limit in scenes, and 1.26 and 1.29 in frames.

| | Filer, scenes | Frames | Render, scenes | Frames | Times the limit: scenes; frames |
|---|---|---|---|---|---|
| The Ack rides in the datagram of TCP's (`experiments/cpu/ack-rider.patch`) | 2.16†, 1.89 | 2.45†, 2.37 | 4.48†, 4.01 | 5.35†, 4.41 | 1.34†, 1.16; 1.56†, 1.26 |
| That, and a TCP acknowledgement replaces the last in its batch (`experiments/cpu/thin-acks.patch`) | 1.96, 1.95 | 2.34, 2.20 | 3.93, 3.96 | 4.64, 4.51 | 1.17, 1.17; 1.26, 1.31 |
| The rider, and render hosts on one P | 2.22, 2.15 | 2.20, 2.38 | 4.14, 4.00 | 4.36, 4.26 | 1.21, 1.14; 1.27, 1.26 |
| The rider, and `trainTime` doubled | **1.75, 1.63** | 2.21, 2.16 | **3.71, 3.66** | 4.43, 4.33 | 1.27, 1.23; **1.39, 1.35** |

† That machine's first night.

- **Seven Acks in ten found a ride**, but a datagram a train is only 2 to 4% of the filer's time. Both of its nights also had 29 or more stalled jobs, against 2, though the other rows did not. In the simulation it slowed frames on paths of unequal length, from 1.18–1.27 to 1.29–1.35. We guess that is because the Ack then returns by another path.
- **Thinning** found little in scenes, where the acknowledgements come in separate batches. In frames it took out a third.
- **One P** spares the second thread that each hand-over to the control goroutine wakes, and a fifth of the switches. It gained 5 to 6% on four cores, but at full size only in frames. It would need a rule for going back, and lets any long goroutine stall the data path.
- **Longer trains are the one large gain**, and they leave the render hosts' cores only 82% busy. But paths idle more, so the phases took 4 to 8% longer. They would suit a filer that is short of cores.

## What is left

- **The inbox** is 2.7 MB of a render host's heap of 3.7, and all pointers. A collection, at 3 to 7% of a phase, mostly scans that.
- **A tick or a report wakes two threads.** The goroutine that the poller wakes could run the turn itself.
- **The route check** asks the kernel about 24 times a second on a host with four peers: 3%.
- **Larger super-packets** would spare the filer most of its reads. That is `tcp_min_tso_segs`, which is the operator's.

## Idle calls

[Three seeds](checks/first-trunks-timed.md) had shown `rpc-idle` 8 to 14% slower than at e3a2b90a. **Twenty do not.** In ten pairs of two seeds, in alternating order on the quiet VM, e3a2b90a's medians averaged 556 µs (522 to 632) and this build's 571 (511 to 659).
That is 2.7% ± 1.9, or 1.2% without the machine's first pair. Traces of both builds show the same system calls in the same order. Nothing was changed for it.

## Pings

10,000 peers that each ping once a second, on four shared cores. The hub took 57 µs for each in `perf`'s samples, and 67 to 86 by the lab's count.

| Part | % |
|---|---|
| Control | 21 |
| Sends, of which the lab's interrupt to its router's core is 11.5 | 19 |
| Our code on the way in and out: mostly single look-ups, which suggests cache misses | 28 |
| Writes and reads of the device, and reads of sockets | 13 |
| Waits, and Go's scheduler | 12 |
| The cipher, and chores | 7 |

**The target of 40% is missed.** The trial that halved a ping's cost had one peer, and began with no nap. A hub has had one of 0.5 ms since, and wakes 2,000 times a second. Five pings then come by five sockets and five queues, so they share no system call.

A nap of 1 ms among hundreds of peers (`experiments/cpu/long-nap.patch`) gave 74, 79, 90, 74 and 74% of a core, in turn with 78, 67, 90, 91 and 69. The hub is busy for so much of each nap's period that its reads had hardly more in them.
What might still pay is to arm no source again while one worker serves all: there are 1.6 calls of `epoll_ctl` for each ping.

## A start

A start took 33 ms of CPU among 60 daemons, under `perf`. Collections and their sweeping were over a third, and loading the steering program 8%. Opening lanes was under 1% of a phase.
There were four collections, as the least heap is 2 MB at our `GOGC` of 50. It now stays at Go's 100 until the parts are assembled: twelve starts of one daemon took a median of 36 ms against 41, in turn, with overlapping ranges.
With 300 they took 34, but a large config could then outgrow a memory limit that has not yet been read.
