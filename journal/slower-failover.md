# Failover to a much slower path

## The problem

Four paths of 60 Mbit/s die and leave four of 2, at a round trip of 40 ms, under two CUBIC and two BBR transfers. With [streams](repair.md), [a tester](checks/windows-check.md), a model, saw
stalls of 1.2 to 2.2 s in eleven runs and 3.3 s in one. Without them it was 1.0 s at most. Three earlier fixes had each given old data up sooner.

`TestTransfersFailOverToMuchSlowerPaths` is the same scene in simulation. A stall is a time in which the receiving program reads nothing.

## Causes

Each was found by tracing a worst run.

1. **Half a flight had arrived, and its Acks died with the path.** The stream sent those 170 kB again, for seconds, and TCP got nothing new. A needless chunk now draws an Ack that says how far the stream has come.
2. **TCP retransmits twice as fast as the new path carries,** so the queue drops half. Each time that it dropped the first missing segment, the next try waited out the whole queue.
   A packet that steps back in sequence is now spared.
3. **A full queue refused the newest packets.** With nothing behind the hole, only TCP's timeout could find it, and round trips of 2 s had made that 4 s. A full queue now drops the packet before the newest.
   Only Linux's TCP showed this.
4. **A flight can lie beyond a hole** that the queue had made just before the failure, and the program can read none of it. TCP then retries the same bytes twice, which now ends the stream.
5. **Even the newest packet can tell TCP nothing,** if it is a needless retransmission. That is the likely reason that one simulated transfer still waited out a timeout of 3.8 s.
   So a new packet ends a stream whose oldest is 1.2 s old, and crosses by itself.

A stream that advances is otherwise not given up, and never for its size.

## Each change

Stalls in seconds, of 160 to 240 simulated transfers.

| | Median | 90th | 97th | Worst |
|---|---|---|---|---|
| Windows off | 0.67 | 0.96 | 1.20 | 1.42 |
| Before | 0.92 | 1.47 | 1.98 | 2.53 |
| Only 3 | 0.93 | 1.41 | 2.78 | 8.02 |
| Only not giving up | 1.18 | 2.71 | 3.18 | 5.51 |
| 1 | 0.67 | 1.36 | 1.60 | 3.11 |
| 1, and a first window of 10 datagrams after a failure. Not kept | 0.71 | 1.09 | 1.58 | 2.42 |
| 1 and 2 | 0.54 | 0.93 | 1.36 | 1.70 |
| 1, 2 and not giving up | 0.48 | 0.69 | 0.97 | 1.50 |
| And 3 | 0.50 | 0.66 | 0.92 | 1.17 |
| The same with a queue that is bounded only by age. Not kept | 0.50 | 0.70 | 0.94 | 2.31 |
| 1 to 4, with a later controller. These three rows are of 1,200 | 0.61 | 0.94 | 1.29 | 3.84 |
| And 5, at 1.5 s | 0.60 | 0.88 | 1.30 | 3.41 |
| **And 5, at 1.2 s** | 0.60 | 0.91 | 1.22 | 2.63 |

On real daemons, with the tester's script and up to ten runs at once on four cores:

| | Runs | With no stall of 1 s | Worst, s |
|---|---|---|---|
| Before | 12 | 0 | 3.3 |
| 1, 2 and not giving up | 18 | 10 | 4.5 |
| And 3 | 10 | 7 | 2.2 |
| And 4 | 16 | 8 | 2.2 |
| And 5, at 1.5 s | 10 | 10 | under 1 |
| **And 5, at 1.2 s** | 12 | 11 | 1.4 |

The fourth shows little gain: the simulated 90th percentile fell from 1.08 to 0.94. The limit of 1.2 s was chosen on the 300 seeds that the table shows.

**Wrong guess:** that refusing the newest packet and giving up were the whole fault. Alone, each cure made things worse.
**Another:** that age is no reason to give up while a stream advances. Packets then came 5 s late.

## What is left

One simulated transfer in 300 still stalls for over 2 s. Those were not traced.
