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

## Fewer threads, records and collections

A trace of one render host shows what a train costs it: two sleeps, two sends, and about twenty system calls, of which nine are epoll's. No kernel function has over 4% of its samples, and no function of ours over 1%.
So there is no hot spot to mend, only events to leave out.

| Change | Why | Gain by itself |
|---|---|---|
| The thread that a tick or a report wakes takes the control turn. The inbox holds pointers, and a small heap may double | Each woke a second thread. The inbox's unused room was 2.7 MB of a heap of 3.7 | Render hosts: 10% in scenes and in frames, and 19% of their switches. An earlier night gave 6% in scenes |
| The same, but with the heap's old percentage | | **Nothing**, in two nights. We infer that the empty inbox had been ballast, without which the heap was collected more often |
| `offload.Rejoiner` joins a connection's reads, up to 23 kB | TCP answers an acknowledgement with eight reads of two segments. Each was judged by both firewalls, kept as a record, and sent with its headers | The filers: 1.57 to 1.42 CPU-seconds a Gbit, with the first row, in one profiled night each, but nothing that three pairs of plain nights could show. Render hosts: nothing. `flows1000`: 4.7 Gbit/s (4.5 to 6.2) against 3.9 (3.5 to 4.1), with all these changes but the last |
| A heap under 4 MB may treble, and reach 8 MB | Collections were 16% of the first 15% of frames, when every host has them | 4% ± 2.5 in scenes, and nothing in frames |
| The host's load is read by raw calls, and only as far as needed | A reading was 2 to 3% of a phase, and 6.5% of its beginning | Not timed alone |

The render hosts' gains are of 204 hosts that ran five builds in one night, on four shared cores, corrected for each host's bytes. Their standard error is 2% in scenes and 4% in frames.

All together, with the thinning below, at 900 hosts on a VM of 32 vCPUs that ran nothing else. Scenes alone, on three seeds in turn:

| | 3d825fef | With these changes |
|---|---|---|
| CPU-seconds a Gbit: render hosts | 4.51†, 4.21, 4.15 | 3.80, 3.92, 3.76 |
| The busiest filer | 2.29†, 2.12, 2.05 | 1.99, 1.99, 1.97 |
| Times the limit | 1.45†, 1.22, 1.22 | 1.26, 1.17, 1.19 |
| Calls' slowest 1%, ms | 1,009†, 563, 531 | 312, 431, 342 |
| Jobs that stalled for 3 s | 87†, 0, 3 | 1, 0, 0 |
| Seconds of the trunk's that carried headers and repeats | 0.7†, 0.7, 0.6 | 0.3, 0.4, 0.3 |
| TCP resent, % | 3.7†, 3.2, 2.8 | **4.5, 4.3, 4.7** |
| The render hosts' cores, % busy | 94†, 93, 95 | 91, 92, 93 |

† That machine's first night.

**Both targets are still missed.** Render hosts gained 7 to 9%, and the filer 4 to 6%. Frames were run only with 110 hosts.
TCP resends more, we think because a queue that must slow it now drops a record of up to 16 segments, and not of 2. Those never crossed the trunk.

One pair is no slower. On four shared cores, with three seeds in turn, `single` gave 10.9 Gbit/s (8.7 to 11.6) against 10.6 (9.1 to 12.2), and `unshaped8` 11.3 for both. `rpc-idle` took 354 µs (328 to 368) against 347 (334 to 365).

- **A wrong guess:** that a series of short reads has no PSH until its end. The first `Rejoiner` stopped at one, and joined nothing in 150,000 reads. Linux sets it on every super-packet.
- **Thinning TCP's acknowledgements as they are read** (`experiments/cpu/thin-at-read.patch`) was not kept. With 110 hosts and three seeds in turn, frames took 1.43 to 1.52 datagrams a segment against 1.48 to 1.53, and the filer 1.26 to 1.29 CPU-seconds a Gbit against 1.24 to 1.35.

## What is left

Shares are of a render host's CPU in scenes, on four cores. None of these was built.

| | Share | What stands in the way |
|---|---|---|
| Go's scheduler, and the sleeps themselves | 15% | A wait in the kernel would keep a P, and so the monitor awake |
| TCP's acknowledgement, and the Ack | 9% and 6% | They often leave by different lanes. The rider above gained 2 to 4% |
| The first of a train's two wake-ups | About 4% | A UDP socket has no low-water mark. To wake only for the last datagram needs a second socket, and a timer for its loss |
| The route check: 19 look-ups a second on a host with five peers | 3.5% | The kernel announces no path MTU, expiry or dead router, so a slower check is a slower repair |
| The outer epoll set | Under 2% | To leave it armed would pass each event up two sets |

**An idle host** takes 0.7 ms a second, with 20 switches, and these changes did nothing for that (42 hosts of each build, for 20 s). It is 6% of what a render host uses in the night.
Its chores run on Go's timers, at two or three moments in each second, and each wakes the monitor and two threads. One `timerfd` for them all has since [spared most of the switches](idle-chores.md).

**The filer's kernel** still splits, sends and frees a buffer for each two segments. `tcp_min_tso_segs` would end that, and is the operator's. So would a long MSS, which makes a first flight as much longer.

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
