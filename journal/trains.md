# A crowd's streams, in trains

**Problem.** From 128 busy peers, or 20 on short paths, a host turned its windows and repair off ([why](crowd-streams.md)). At 900 hosts 1,200 TCP connections then fought over each trunk, and each datagram cost a system call and a wake-up.
Simply leaving streams on gained nothing: a leg's share is a datagram or two in a round trip, and its window paced them out one by one.

**Decision.** In a crowd a slow leg sends 16 datagrams at once, and pauses for as long as its rate demands (`train`). Its queue is deep, and the receiver waits for the whole train. Streams and repair stay on in any crowd.

Figures marked *small* are of real daemons on one trunk at 20 ms: 98 render hosts, 400 Mbit/s, all on four cores of a shared Xeon VM, one run each. They vary by about a tenth, so only the counts of system calls are firm.
*Simulated* ones are of `experiments/simnight --hosts 450 --paths 4 --length 10s`, the mean of two seeds.

## What each change gained

Each row adds to the last. Scenes, *small*:

| | Times the limit | Dropped, % | Calls' slowest 1%, ms | CPU-s a Gbit: filer; render |
|---|---|---|---|---|
| e3a2b90a | 1.54 | 6.8 | 369 | 2.7; 8.5 |
| Streams left on, with no trains | 1.36, 1.39 | 5.5 | 315 | 2.4; 7.8 |
| Trains, the wait for their ends, timers in workers, the nap, and Go's cipher when drowsy | 1.37, 1.43 | 2.4 | 71, 93 | 2.2; 5.0 to 5.3 |
| A send's other system calls raw | 1.35 | 4.1 | 249 | 2.4; 4.6 |
| No loss test for one lost train, and a wait is no stall | 1.44 | 3.4 | 62 | 2.3; 4.4 |
| [A trunk's budget](trunks.md), with trains of 8 kB. From here the paths are 4 × 100 Mbit/s, not 8 × 50 | 1.17 | 1.7 | 168 | 1.8; 4.0 |
| Trains of 22 kB | 1.17 | 1.3 | 56 | 1.6; 3.1 |
| Trains end where writes do | 1.20 to 1.22 | 0.6 to 1.1 | 36 to 84 | 1.6 to 1.7; 3.1 to 3.4 |
| A bare prototype with no firewall, control or failover, on 8 × 50 | 1.18 | 2.6 | 117 | 0.9; 1.5 |

The last change cut a render host's writes from 2.5 a train to 1.4, and the filer's from 2.1 to 1.6. That did not show in CPU.

180 clients at 150 ms and 2% loss get 276 Mbit/s of a path of 300, and 100 clients 260 (one run each). e3a2b90a had 39% of the limit.

## At 900 hosts

`lanelab night` on a quiet 32-vCPU EPYC, with profiling on, three seeds in turn. Both builds have trunks. The second adds whole writes, small read buffers and shared ticks.

| | Scenes | Frames | CPU-s a Gbit in scenes: filer; render | In frames | Datagrams for each segment, in scenes |
|---|---|---|---|---|---|
| Before | 1.40, 1.32, 1.26 | 1.41, 1.31, 1.35 | 2.1 to 2.2; 4.3 to 4.8 | 2.4 to 2.6; 5.1 to 5.4 | 1.38 to 1.40 |
| After | 1.24, 1.33, 1.32 | 1.36, 1.38, 1.33 | 2.1 to 2.2; 4.3 to 4.5 | 2.3 to 2.5; 5.1 to 5.3 | 1.35 to 1.38 |

**Those three changes gained nothing that can be told from noise, and the targets of 1.0 and 3 are missed.** The render hosts' cores are still 92 to 97% busy.
Whole trains would cost under 1.2 datagrams a segment, so we infer that they average about half their length. That was not counted, and is the next thing to trace.

| Share of the daemon's CPU, % | Filer, scenes | Filer, frames | Render hosts, scenes |
|---|---|---|---|
| Sends | 14 | 25 | 14 |
| Writes to the device, inside which TCP runs | 18 | 16 | 9 |
| Reads of the device, with firewall and copy. TCP yields 3 kB at a time | 17 | 7 | 3 |
| Reads of sockets | 3 | 7 | 9 |
| Control | 8 | 14 | 10 |
| Go's scheduler | 2 | 2 | 11 |
| Readings of the host's load; checks of its routes | | | 7; 4 |

| Tried, and not adopted | Result |
|---|---|
| Hold a short train while the last is in flight, as Nagle does (`experiments/trains/hold-short-trains.patch`) | With 148 hosts on four full cores it seemed to gain in two pairs of three, whose builds also differed in the trunk's code. In three clean pairs, scenes took 1.44, 1.41 and 1.28 for 1.36, 1.54 and 1.22, and render hosts 3.3 to 3.5 for 3.1. Not run at 900 hosts |
| Read a light host's load every 15 s | Not timed. `status` would be that late to name a full slow link |

One pair is about as fast as before. On four shared cores, three seeds in turn, `single` gave 9.0 to 9.3 Gbit/s against 8.3 to 9.2, and `unshaped8` 10.8 to 12.6 against 11.4 to 12.8.

A crowd on a LAN, which crossed plain before, pays for repair: `busy/100/open` gave 4.3 and 4.7 Gbit for each CPU-second against 4.8 and 5.0, and took 23 MB more (two seeds, on four shared cores).

## A leg's rate

The pacer is for legs that no trunk's budget covers: a small crowd, uploads to an older hub, or peers that are each in another place.

| Question | Chosen | Not chosen |
|---|---|---|
| Whose rule | Its own. The window only measures meanwhile, and is given the rate when the crowd ends | The window's, with a smaller minimum. Its states take a round of many samples, and a train is one noisy sample. Not built |
| What the rate moves by | The queue's error, for each second that passes | For each sample, as in Swift. A fast leg has more samples, so it grew faster: 55 to 65% of the trunk was used, and phases took 2.0 to 2.8 times the limit |
| A queue that never empties | It ceases to count, at 4 ms a second. That is a train's own time on a slow link, or others' TCP | Shorter trains, which would shrink without end beside others' queue |
| Many connections | A peer's backlogged legs divide one rate | |

| *Simulated* | Scenes | Frames | Dropped in scenes, % |
|---|---|---|---|
| A target of 6 ms | 1.25 | 1.40 | 1.9 |
| 9 ms | 1.21 | 1.35 | 3.2 |
| Trains of 11 datagrams, for 16 | 1.21 | 1.34 | 1.6 |
| No faster growth on an empty path | 1.31 | 1.60 | 1.9 |
| Half, or twice, the gain | 1.24, 1.25 | 1.43, 1.35 | 1.8, 2.2 |
| No pause after a train that met a queue (kept) | 1.23 | 1.40 | 1.9 |
| As built, with a quick start | 1.18 | 1.40 | 3.4 |

A leg acts only once in about 200 ms, so it cannot hold a queue of 20 ms steady. It can only hold the mean load near 93%, and loses what meets by chance. Losses also make shares wander, which is the tail in frames.

**By host is missed without a budget.** A host with 32 connections gets 1.6 to 2.9 times what one with one does (12 simulated seeds), where TCP gives 32. It was 2.5 to 7.4 until three ways round the pacer were closed:
a tunnel left the crowd by taking more than its share, slow streams turned light and crossed plain, and streams that starved behind young ones were ended and sent their queues at once. The rest was not traced.

## The queue at the sender

A stream may queue for 1 s or 512 KiB, and is then signalled once in two such waits. With no signal at all the simulated scenes took 1.17 for 1.19, and dropped 4.0% for 2.8.

- **A debt is capped in time.** A new stream's first 24 KiB pass at once and are paid for later. At a share of 10 kB/s that stalled 12 jobs for over 3 s, and with the cap none or one.
- **First flights are lost before anyone has counted the crowd**: 90% in the first 100 ms. CUBIC then stays small for the whole file. So for ten minutes after a crowd, a new connection is a stream from its first full segment.

## The receiver, and wake-ups

A render host's cost is its wake-ups. At first it had 524 context switches a second, for 22 trains.

| Cause | Each second | What was done |
|---|---|---|
| The runtime's monitor. An ordinary system call, or a call to C, wakes it, and it then sleeps 20 µs at a time while any worker holds a P | 243 sleeps | Now 25. The calls beside a send are raw, and a host that mostly sleeps uses Go's cipher for under 64 kB |
| A datagram at a time | | An idle worker waits for the datagram that asks, for about as long as earlier trains took. A hub leaves the socket for 2.4 ms, and joins trains that came interleaved |
| Probes. One lost train is most of a slow lane's recent data, so each overflow began a loss test | 2,500 from the filer | 700, by waiting for a third lossy report. See below for its price |
| Ticks, reports and summaries | 12 for each tunnel | A longer interval for transfers, and shared ticks |
| A collection as transfers begin, set off by the workers' read buffers | A sixth of the first second | They start small |

What is left of a train is two threads' wake-ups in Go's poller, one wait, a write and two sends: its Ack, and TCP's. The prototype puts both in one datagram, and has one thread and no control.

**The wait for a third lossy report has a price.** On 6 seeds of 60, `TestBusyServersClientsLeaveFaultyPaths/lossy` finds a transfer still on a path that loses 30% after 3 s. In the two that were read, on an earlier build, it was repaired, and had stalled for under 0.3 s.
We guess that the others have by then filled the sound paths, so that no spare proves better. With the second report it is 1 of 60 (`experiments/trains/second-lossy-report.patch`), and with no wait 0 of 24.
[That guess was wrong](bugs/crowd-leaves-a-lossy-path-late.md), and the wait stays.

## Pings beside 128 transfers

They took 120 ms on a queue of 20. We guessed at a queue in the sender. The wait was in the receiver: a flow's tail went on being repeated after the flow had become a stream.
Such a copy is late, which passes for reordering, so the base learnt to wait 100 ms at each gap. The marker now drops the tail. Nine pings in ten take under 21.6, 22.6 and 23.0 ms.

**It can come back.** In 2 of 14 later runs on a busy VM, nine pings in ten took up to 117 to 121 ms again, and went on so for the rest of the run. The others had 21 to 52 ms.
The one of the two whose counters were read had dropped 11 datagrams as `late`, where the others had 0 or 1. So something still comes late now and then, `Sequencer.Regret` raises the base's wait to 100 ms, and that is halved only after 30 s. What came late was not traced.
A copy of a lost tail cannot be told from an overtaken original.

So a wait above 8 ms is now halved once six in a row have saved nothing. Waits that overlap count as one, so one overflow changes nothing. From 100 ms it is back at 12 in about a second of frequent loss.
A path that does reorder then loses a late datagram only where it loses over six for each that it reorders.
In seven runs of each, two at once on four vCPUs, the worst round's ninth decile was 50 ms. Before, it was 125 in one run and under 29 in the rest. That is too few to show the cure, which a test of the `Sequencer` holds.
