# Open: UDP between Laneway hosts lost a quarter, 3 s into a fault

**Found by** `TestPromisesHoldInChaos`: with five hosts on a busy machine in 2 runs of 11, and once with seven on an idle one.

| Seed | Loss | What is known |
|---|---|---|
| 620789716 | Two flows of the relayed pair lost 18 and 15 of about 62 datagrams, 3 to 4.3 s after a path died | That run kept no record, and the seed did not repeat it. In the repeat, five paths' queues overflowed between 21 and 26 s |
| 728251854 | One flow of a direct pair lost 12 of about 54, 3 to 4 s after a path began to flap quickly | It lost one to three datagrams at a time, while another path's queue dropped 1,275 packets in its direction. The pair's other two flows lost none then |
| 689707024 | Two flows of the relayed pair lost 13 of about 79, 3 to 4.7 s after a path died | No record. Three repeats passed, and in one a healthy path overflowed at that time |

`lanelab chaos --real-clients`, squeezed onto 4 busy cores, showed such loss in 3 runs of 7, and in 1 of 7 with b7a7fb0. On 7 cores neither build did.

**Cause**, a guess. The check is for flows that stay on a degraded path, but the record had paths only for pairs with Nebula. Any other flow failed it if it shared a full queue with transfers.
That those three runs did so is **not shown**. [K20](slow-flows-land-on-a-lossy-path.md) would look the same, and would still fail.

**The checker now tells them apart.** The record has the paths of every host's data, from a tap on the router. A loss is left out only if none of the pair's data, on either hop of a relay, met any faulty path or link in the whole time that is judged,
and it entered a queue that was overflowing in that direction as the loss fell, by at least as many packets.

**An earlier attempt** excused, on small machines, any loss while any path overflowed. The `verify6` tester, a model, found that too wide. It is gone.

**The checker's test** is `TestLastingLossIsClearedOnlyByAFullQueueOnItsOwnWay`.

**In simulation,** `TestSlowFlowsOnStarvedHostsStopLosingOnceAPathIsLeft` shows such loss on 3 seeds of 3, as an expected failure. Its hosts are frozen half the time, for about 150 ms each, and flows lose up to a third.
They lose as much with no path dead, and none passes the limit with freezes of 40 ms. That fits the guess, but does not prove that the lab's cause is the same.
