# UDP that a silent path has not confirmed goes again

## The problem

`TestOrderAcrossMoves` failed on an idle VM that loses time to its neighbours: at a renewal, 399 and 581 datagrams were dropped as `late`, with gaps of 0.3 s.

The renewal was innocent. To find out, the test was run while something was stopped for 300 ms, about ten times a run: a whole process by SIGSTOP, or one running thread by ptrace, as a stolen vCPU stops it.

| What stalls | Runs that lost, before | Datagrams lost in a direction | With copies |
|---|---|---|---|
| Everything | 0 of 8 | | Not run |
| One daemon | 0 of 8 | | Not run |
| One thread of a daemon | Not run | | 0 of 8 |
| The lab's whole network | 11 of 26 | 1 to 33 | 1 of 12, with 2 |
| **One thread of the lab, and so some paths** | 13 of 15 | 10 to 617 | 0 of 12 |

One run in the last row gave 580 and 176, with gaps of 307 and 310 ms. So a path stalls while others run, is rightly left after about 180 ms, and brings its packets after the flow has gone on without them.
The brief allows that loss. But a path that dies loses the same 180 ms, and nothing repairs UDP.

## Options

| Option | Outcome |
|---|---|
| Wait longer for the old path | Any bound has an edge, and every dead path's flows pause for it. [900 ms](bugs/moves-lose-on-starved-cores.md) had cut the losing directions only from 27 to 19 |
| One thread for all the lab's paths, so that they stall together | 4 of 8 runs still lost 127 to 447. It would also only have hidden the loss |
| Send the same sealed bytes again (`experiments/slow-flows/resend.patch`) | They hide the path's loss from the sender, and wait 200 ms behind any datagram that is not sent again |
| Send the packets as new ones | The sender does not know which came, so some would come twice |
| **Copies that name their original** | Kept |

## The design

- `recent.Log` has the UDP packets of the last 0.4 to 0.8 s, for the whole host, in at most 16 MiB. A leg above 40 Mbit/s is left out for 5 s, so a flood pays for few copies.
- A lane that leaves a silent path sends the unconfirmed ones by its new path, before it moves and once more after. One that leaves a clean path by choice does so a round trip later, if its count shows data missing.
- A Copy has the form of a Repeat, so the old leg's replay window admits it or its original, never both. It takes its original's stamp, so the order guard is unchanged. It waits at no gap.
- It has a sequence number of its own, so the lost originals still count against the path.
- An older host ignores the type. It is not negotiated.
- ICMP is left out, as `ping` should show a path's loss. TCP repairs itself.

In the simulation, eight flows of 1,000 packets a second now lose none when a lane's path dies, or stalls for 600 ms.

## Costs

- The packets come about 0.2 s late and in one burst of up to 1 MiB, which a shallow queue may cut. For a live desktop a late packet can be worse than a lost one.
- Each such UDP packet is copied once, under one lock. That was not timed.

## Wrong guesses

- **Copies at every move that lost something.** On a path that loses 30% they opened needless lanes (3 seeds of 40, against 2). They are now only for silence, or for a path that was clean.
- **Markers passed for missing data.** A slow flow's marker leaves on the old leg long after the lane has moved. That drew 41 needless copies, which overflowed a narrow path. Markers are now taken off.
- **A copy that its flow had passed counted as `late`.** Its original had been dropped by a full ring, so nothing came late. `TestOrderHoldsAcrossTransmitRings` failed 7 runs of 36 for that.

## Left

Copies at failovers alone left 2 of 8 runs losing up to 18 when one thread stalled, and a build between that and the last 3 of 12, with 1 or 2. Those, and the two in the table, were not traced. Copies are sent once, so they are lost if the new path stalls too.
