# Open: UDP between Laneway hosts lost a quarter, 3 s into a fault

**Found by** `TestPromisesHoldInChaos` with five hosts on a busy machine, in 2 runs of 11.

| Seed | Loss | What is known |
|---|---|---|
| 620789716 | Two flows of the relayed pair lost 18 and 15 of about 62 datagrams, 3 to 4.3 s after a path died | That run kept no record, and the seed did not repeat it. In the repeat, five paths' queues overflowed between 21 and 26 s |
| 728251854 | One flow of a direct pair lost 12 of about 54, 3 to 4 s after a path began to flap quickly | It lost one to three datagrams at a time, while another path's queue dropped 1,275 packets in its direction. The pair's other two flows lost none then |

**Cause**, a guess. The flow shared a full queue with transfers, and was not on the faulty path. It could also be [K20](slow-flows-land-on-a-lossy-path.md). The checker cannot tell the two apart between Laneway hosts,
as it does from the wire for a pair with Nebula. Whether the released code does the same as often was not measured, and no fix was tried.

**Test.** `TestPromisesHoldInChaos` reports lasting loss as an expected failure if it fell while some path overflowed: by 100 packets or more, or at all for the relayed pair. That is much of a run, so it can hide a flow that stays on a lossy path.
Stalls and order are still judged, `lanelab chaos` still fails on such loss, and `TestFailoverFromABadPath` has a lossy path of its own.
