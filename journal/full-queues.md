# TCP's retries in full queues

Extends the tails of [long timeouts](long-timeouts.md#sending-the-tail-again).

## The problem

With 32 transfers on 8 paths of 10 Mbit/s and 30 ms queues, the death of up to three paths stalled some transfer for over 3 s, though every lane had moved in time.

## The trace

In the simulation, each retry after a timeout was followed to its link. These are 48 faults for each algorithm, before the change:

| | Retries | Sent into a dead path | Dropped by a full queue |
|---|---|---|---|
| CUBIC | 1,605 | 140 | 254 |
| BBR | 1,923 | 146 | 373 |

So the dead path starts the back-off, and live paths keep it going. A retry is one full-size datagram, and it meets a queue that five or six other flows keep full, which drops one
in five or six. The waits are 0.2, 0.4, 0.8 and 1.6 s, so the dead path and two or three unlucky retries pass 3 s. A lane's probe timeout cannot help: other flows' data on the
same lane is acknowledged, so nothing is overdue.

## The design

The plane already keeps the last sealed datagram of each TCP flow that has been silent for 400 ms, which every retry but the first has. Now, while a lane is full, a tail is *doubted* if the
lane reports a loss within two probe timeouts of it. A doubted tail goes again after one, two and three probe timeouts, unless its flow has sent more (`Lane.RepeatTail`).
The bytes are the same, so the replay window admits one copy, and no packet comes out that a host did not send. A copy that was not needed counts as a `replay` drop.

| Option | Verdict |
|---|---|
| Repeat until a report covers the datagram | A report gives the highest number and a count. On a shared lane it covers a lost datagram as soon as a later one arrives |
| Have reports list the gaps | Exact, but a change of protocol that 0.1.0 would not speak, to save at most three datagrams for each timeout |
| Repeat every tail, blind | Copies on healthy paths, for each connection's last segment |
| The flow's own silence, on a lane that is losing | Built. One copy for each lane in a report interval, so at most 50 a second |

Only the last was built. It serves Laneway peers only. Nebula up to 1.9.6 answers a copy with a recv_error, and a Nebula sender's retries are out of reach.

## Figures

One to three paths die for 4 or 5 s, and return for 2. The lab's machine was shared.

| | Faults | Stalls over 3 s, before and after | Longest, before and after | Goodput |
|---|---|---|---|---|
| Simulation, CUBIC | 48 | 2, 0 | 7.0 s, 1.2 s | Within 1% |
| Simulation, BBR | 48 | 7, 0 | 7.0 s, 1.9 s | Within 1% |
| Lab, CUBIC | 18 | 1, 0 | 3.7 s, 1.2 s | 53 and 52 Mbit/s |
| Lab, BBR | 18 | 4, 0 | 7.5 s, 1.2 s | 46 and 50 Mbit/s |

The simulation counts a fault once, and the lab each stall. Two shorter lab runs of the new code with CUBIC had 1.0 and 2.0 s. `TestTransfersOnFullPathsOutliveThreeDeadOnes` is the case
in both. It failed in the simulation before the change; the lab's four faults often passed then.

A retry can still lose all four of its copies, and a peer has only 32 tails. So a stall of 3 s is far rarer, but not impossible.

## Tails that were never repeated

Two end-to-end tests still stalled for 3 s now and then. We logged every TCP segment, copy and move in both daemons, and read the longest stalls.

| Cause | Mend |
|---|---|
| A host that loses a link moves with no search, and so does its peer. Neither resent anything, so a SYN-ACK waited 1 s and then 2 | Any move off a path in trouble doubts the tails that no report has covered |
| A move orphaned the old leg's tails, so a failover's one copy could be lost in the new queue | Tails stay with their lane |
| A loss counted only if reported within two probe timeouts. One came at 322 ms, with a timeout of 160 | A report with a gap doubts the tails that the one before had not covered |
| Gaps of 170 to 380 ms left no tail, while TCP's timeout grew to 2.2 s | 200 ms of silence is enough toward Laneway |
| On a narrow path a single segment, as every retry is, crossed in pieces and had no tail | It is sliced, unless it already has its checksum |
| The copy of a head was dropped as late | It is delivered alone |
| A lossy path that then died still needed a spare with 36 clean probes. A lane stayed on it for seconds | It is judged silent, on twice the usual evidence |

These are simulated stalls of at least 1, 1.5 and 3 s: 32 transfers, six faults, CUBIC and BBR on 20 seeds. Each row adds to the one above.

| | 10 Mbit/s, 2 ms | 5 Mbit/s, 20 ms |
|---|---|---|
| Before | 300, 97, 25 | 811, 239, 22 |
| The first three mends, not measured apart | 150, 8, 0 | 705, 86, 3 |
| 200 ms | 82, 3, 0 | 391, 30, 0 |

On 30 fresh seeds neither had a stall of 2.2 s. Goodput stayed within 1%, and needless copies rose from 164 to 279 a run. The last mend took stalls of 1 s from 152 to 96 on those
seeds, though other changes had landed between. One run of those 60 then had a stall of 3.7 s. In a like one that we traced, two retries and all six of their copies were lost on the crowded base.

On paths of 1,200 bytes, stalls of 3 s went from 292 to 53 with the two mends for slices. With only the first there were 110, and with only the second 239. Those that we traced of the rest
are the simulated TCP's, which repeats a whole segment after part of it is acknowledged.

| Lab, traced daemons | Before | After |
|---|---|---|
| `TestALinkComesAndGoes`, a wider backup, 6 copies on 8 cores | 1 of 36 failed, and 6 stalls reached 2 s | 0 of 48, and none reached 1 s |
| Three dead paths, 13 copies on 5 cores, without the last mend | 3 of 26 failed, and 83 stalls reached 2 s | 1 of 26, and 24 |

### What failed

- **Holding copies while the path may have failed.** A lossy path keeps that state for seconds while it carries data, and a retry stood for 1.2 s.
- **Lengthening the hold for each late head.** Most are copies. Stalls of 1 s doubled, so only a head that just one datagram has passed does that.
- **The usual evidence for a lossy path's death.** With 30% loss on every path, 7 runs of 120 moved a lane, where 3 had. With twice as much it is 3 again.

### Left

- A flow that has backed off is light again, so after a fault many share the base. If that was idle on a dead path, they pay for a second failover. That was the lab's one failure.
- A move by choice just as the path dies doubts nothing. A link test lost an ACK so, and stalled for 3.2 s, once in 36 runs with 6 copies on 4 cores.
- A tail that was sealed before the path's width was found is too long to be of use.
- A late copy teaches TCP a long round trip, and one stall had a timeout of 2.2 s just after that.
