# Streams and loss tests in a crowd

**Problem.** [A busy server](busy-server.md) has no streams from 128 busy peers, so across a lossy WAN it gains nothing from windows. On full paths it also still spends much on control.

**State.** [Trains](trains.md) have since kept streams on in any crowd. The causes below are traced. Changes for the first three are in `experiments/crowd-streams/bursts-and-shared-loss.patch`, against eab52318, and **not in the product**.
They gained in simulation, showed no gain with real daemons, and were not fully tested. [Later work](busy-server-timed.md) found the shared loss harmful, and restored two of the tests below.

The simulated figures are of one seed, for 3 s after 2 s. Each client pulls Pareto files of at least 1 MB, over 8 paths. A send is one GSO batch.

## 1. A slow leg sends each datagram alone

A leg's pace has steps of 1.5 ms, which at 7 Mbit/s is one datagram. In a profile of 60 real clients, the timer's goroutine had 31% of the server's samples.
So a crowd's legs were given bursts of some time's worth of their rate: a gap for each busy peer, up to a limit.

| 150 clients: goodput, % of capacity; kB a send; MB that queues dropped | 250 Mbit/s, 40 ms, 0.3% loss | 100 Mbit/s, 30 ms, queues of 5 ms |
|---|---|---|
| No streams, as today | 68; 2.4; 2.4 | 93; 2.1; 5.2 |
| Streams | 94; 2.1; 3.1 | 92; 1.3; 4.1 |
| Bursts: 250 µs a peer, up to 30 ms | 94; 8.1; **44** | 84; 5.5; 21 |
| The same, with no allowance for a sample's own burst | 93; 8.6; 7.6 | 80; 5.8; 14 |
| That, up to 12 ms | 93; 7.5; 5.3 | 92; 5.2; 8.8 |
| That, with 125 µs up to 30 ms | 93; 8.8; 8.9 | 91; 6.5; 11 |
| The patch: 200 µs up to 16 ms, and the changes below | 94; 5.1; 10 | 89; 5.6; 11 |

The window takes a burst's own time, at the leg's pace, off each delay sample. A shared path passes the burst far faster, so that hides the queue.
Bursts cost drops, and with short queues up to 4 points of goodput in the patch.

30 clients on 100 Mbit/s, at 40 ms and 0.1%, get 52% with no streams, 75% with them, and 81% with the patch. The rest was not traced.

**The rule cannot simply be deleted.** Where a client's share is a few datagrams a round trip (300 on 8 × 100 Mbit/s at 10 ms), streams dropped 50 MB against 9, and drew over three times the control datagrams.
So the patch replaces the limit of 128 with one of flight: 8 datagrams in the mean tunnel's bare round trip. The rule for near peers stays.

## 2. Each tunnel learns the usual loss for itself

Full queues drop a few percent on every path, and each tunnel then tests its path and searches for another. The patch makes the crowd's mean loss the floor of each tunnel's usual loss.

| Control datagrams a second, with no streams | Today | The patch |
|---|---|---|
| 300 clients, 8 × 100 Mbit/s, 10 ms, 0.1% | 19,500 | 5,500 |
| 150 clients, 8 × 60 Mbit/s, 1 ms | 8,200 | 3,000 |

## 3. Stalled clients leave the count

With 100 starved real clients on `busy/100/shaped`, the server counted 30 to 65 as busy. Each that stalled freed a scheduler's place, so soon all had one, and trains rose to 3,000 probes a second.
In another such run the control goroutine had 26% of the server's samples, Go's scheduler 14%, and sealing 8%.
The patch counts every tunnel that had a transfer in the last 3 s. That was not measured alone, and the places still leak.

## Real daemons

Three runs in turn, of 6 s and one seed, on 32 quiet vCPUs. The server has two, and saturated them in every run.

| Gbit for each server CPU-second | 4528c2a2 | With the changes for 1 to 3 |
|---|---|---|
| `net/clients=150,mbit=250,rtt=40ms,loss=0.003` | 0.75, 0.79, 0.77 | 0.75, 0.74, 0.74, and 25 MB more memory |
| `busy/300/open` | 3.80, 3.49, and one run with no result | 3.33, 3.38, 3.99 |

So streams in bursts cost about what plain TCP does, and a server whose CPU is the limit gains nothing. One with more cores was not timed. `busy/300/shaped` ran out of time in every run.

## Targets

| Target | Result |
|---|---|
| 300 clients: twice the rival for each CPU-second | Missed, at 3.3 to 4.0. The rival was not run again, and no roofline was computed |
| Shaped, or starved: above the rival | Not measured again. Causes 2 and 3 bear on it |
| No failover in 6 s of unshaped load | The server had none in five runs, but only the last 3 s of each count |
| A crowd fills a lossy WAN | Missed. 94% in simulation with the patch |
| 1,000 busy clients; 1,000 that join and pull; uploads | Not measured. One simulation of 150 uploads gave no result in its minute, which was not traced |
| `TestLateServerIsSentFewProbes` under 200 a second | Missed: 274 on each of 8 seeds |
| `TestOverloadedServerIsNoFault` on every seed | Missed: with the shared loss, seed 4 of 8 fails. The last of the spaced probes leaves 70 ms after the first, and is judged with it. The patch waits for each, which has not been run |
| `TestBusyServersClientsLeaveFaultyPaths` as first written | Restored in the patch, and not run in that form |
