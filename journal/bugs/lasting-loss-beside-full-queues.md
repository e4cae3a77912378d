# Open: UDP between Laneway hosts lost a quarter, 3 s into a fault

> **Open: packets are reordered or lost.** Slow UDP beside full queues can lose 15 to 42%, and more often on a host that is short of CPU.

**Found by** `TestPromisesHoldInChaos`: with five hosts on a busy machine in 2 runs of 11, and once with seven on an idle one.

| Seed | Loss | What is known |
|---|---|---|
| 620789716 | Two flows of the relayed pair lost 18 and 15 of about 62 datagrams, 3 to 4.3 s after a path died | That run kept no record, and the seed did not repeat it. In the repeat, five paths' queues overflowed between 21 and 26 s |
| 728251854 | One flow of a direct pair lost 12 of about 54, 3 to 4 s after a path began to flap quickly | It lost one to three datagrams at a time, while another path's queue dropped 1,275 packets in its direction. The pair's other two flows lost none then |
| 689707024 | Two flows of the relayed pair lost 13 of about 79, 3 to 4.7 s after a path died | No record. Three repeats passed, and in one a healthy path overflowed at that time |

`lanelab chaos --real-clients`, squeezed onto 4 busy cores, showed such loss in 3 runs of 7, and in 1 of 7 with b7a7fb0. On 7 cores neither build did.

**Cause**, at first a guess. The check is for flows that stay on a degraded path, but the record had paths only for pairs with Nebula. Any other flow failed it if it shared a full queue with transfers.
That those three runs did so is **not shown**. [K20](slow-flows-land-on-a-lossy-path.md) would look the same, and would still fail.

**The checker now tells them apart.** The record has the paths of every host's data, from a tap on the router. A loss is left out only if none of the pair's data, on either hop of a relay, met any faulty path or link in the whole time that is judged,
and it entered a queue that was overflowing in that direction as the loss fell, by at least as many packets.

**An earlier attempt** excused, on small machines, any loss while any path overflowed. The `verify6` tester, a model, found that too wide. It is gone.

**The checker's test** is `TestLastingLossIsClearedOnlyByAFullQueueOnItsOwnWay`.

**In simulation,** `TestSlowFlowsOnStarvedHostsStopLosingOnceAPathIsLeft` shows such loss on 3 seeds of 3, as an expected failure. Its hosts are frozen half the time, for about 150 ms each, and flows lose up to a third.
They lose as much with no path dead, and none passes the limit with freezes of 40 ms.

## Traces

**The simulation's drops.** Each UDP datagram of that scene was followed for 10 s, from 3 s after the path died. Three seeds sent 48,000.

| Lost | Datagrams |
|---|---|
| In all | 5,462 |
| At a path's full queue, which holds 5 ms | 5,429 |
| Of those, behind 25 kB or more that the same host had sent on that path in the same instant | 4,994 |
| Of those, where that instant's UDP alone was more than the queue holds | 3,920 |
| On the dead path | 0 |
| Dropped by a daemon, as late | 1 |

So a host that thaws sends 150 ms of backlog at once, into a queue of 5 ms. With queues of 200 ms none overflowed, and two seeds lost nothing.
The third lost 223 on the dead path, which was not traced. In 20 more seeds one lost 51 there, on a lane that began to carry a flow 6 s after its path had died.

**A real run's.** Seed 349257041 failed `TestPromisesHoldInChaos`, as one of eight runs with five hosts on four cores, and kept its record. A relayed flow lost 10 of about 63 datagrams.
Each loss fell while the second hop's path overflowed, which had no fault and dropped 341 packets in that second. Other paths overflowed in turn, for 0.1 to 1.5 s each, so no move would have been safe.
The checker counted them because the first hop was on a path that reordered and duplicated. It takes that for meeting a fault, although that fault drops nothing. **So this can still fail CI.**

**Another, in CI.** With seed 914631489 a relayed flow lost 40 of about 266. Its second hop's path had no fault in that direction, but overflowed for 5.8 s on end, and dropped 2,353 packets.
The checker counted the loss because one of the relay's links had no carrier, though both hops had left it. Here a move might have helped, as some paths had room. The hop stayed until that link returned.

**Wrong guess:** that a wait of ours was too short for a late host. No wait ends in these losses.

**Not fixed.** The first trace needs each lane's sends paced to what its path has carried, light flows and relay frames included. The second needs lost datagrams sent again, as other hosts fill the queue.
Until then the checker keeps its exception.

**Lane windows do not cure it.** With no freezes and no fault, that scene's UDP loses 0.23% with them and 0.34% without, of 160,000 datagrams. With freezes all three seeds still lose up to a third.
Windows pace and repair only TCP transfers, and the burst after a thaw is mostly the UDP itself. To pace that would make light flows wait, so it was not built.

## An attempt at the cause

Every leg was later paced as a trial, UDP and frames included, with bursts of three full datagrams and room for 500 ms (`experiments/slow-flows/pace.patch`).

| 12 seeds of that scene | Seeds that show the bug | Flows over the checker's limit |
|---|---|---|
| As it is | 12 | 43 |
| Paced at about half a path's rate | 0 | 0 |

**That confirms the first trace, but is no fix.** The rate was written in, and a leg with only light flows has no window from which to learn one. As built it caps every lane at 24 Mbit/s.
Learning the rate was not tried. Nor would pacing help where other hosts fill the queue.

## An attempt that needs no rate

A backlog of N packets after a pause of P came in at N/P, which the paths were carrying. So a host can catch up at a multiple of that, and know nothing of them.
This was tried in the simulated host's own read loop (`experiments/slow-flows/catch-up.patch`).

| 12 seeds of that scene | Flows over the checker's limit |
|---|---|
| As it is | 54 |
| The device's backlog is read over P/4, or P/12 | 10, 16 |
| So is the sockets' | 0, 0 |

The sockets' backlog matters too. The likely reasons are that a relay passes it on, and that acknowledgements release more data. The longest stall was 2.0 s with P/4 and 1.3 s with P/12.

**That cures the first trace in simulation, but was not built.** The simulation knows P and N. A real thread must tell a pause from an idle wait, and a TUN queue gives neither its length nor a packet's age.
A host that is behind for want of CPU must not be slowed further, either. The next step is to estimate N from the rate before the pause, in `internal/pump`.

A first trial spaced the simulation's deferred steps, and changed nothing: one step reads a whole queue.

## Is it a regression?

[The sixth check](../checks/closing-check-6.md#lanelab-chaos) saw such misses only with the later build. A model ran its seed 990498171 once with each build, side by side on starved cores, for 70 s with faults of paths and links.
It counted the scattered losses between Laneway hosts, whether or not the checker would excuse them.

| Build | Lost | Flows that lost over 15% in some 1.4 s | Worst |
|---|---|---|---|
| `74acca17` | 2.6% | 20 | 48% |
| `a7b750fb` | 2.2% | 13 | 38% |

So 0.2.0 loses as much, by one pair of runs. The checker reports the loss only if it falls while the pair has a faulty link or path, which is chance.
Three runs of `TestPromisesHoldInChaos` that passed had 2 to 6 such flows each, a failover's own losses included. The queues that overflowed carried many pairs, Nebulas among them. Neither the daemon nor the checker was changed for this.
