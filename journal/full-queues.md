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
