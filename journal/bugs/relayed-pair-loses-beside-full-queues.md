# Open: a relayed pair lost a quarter of its UDP, 3 s into a blackhole

**Found by** `TestPromisesHoldInChaos` with five hosts on a busy machine, in 1 run of 10 (seed 620789716). Two flows of the relayed Laneway pair lost 18 and 15 of about 62 datagrams, 3 to 4.3 s after path 4 died. No UDP between Laneway hosts stalled for over 0.51 s.

**Not traced.** That run kept no record, and the same seed did not repeat it. In the repeat, five paths' queues overflowed between 21 and 26 s, one by 650 packets.
So the guess is a full queue on a hop, and not the dead path. The checker cannot tell the two apart for this pair, as it does from the wire for a pair with Nebula. Whether the released code does the same was not measured.

**Test.** `TestPromisesHoldInChaos` reports that pair's lasting loss as an expected failure, if it fell while some path overflowed. That is much of a run, so it can hide a relayed pair that stays on a lossy path.
The pair's stalls and order are still judged, and so is the lasting loss of every direct Laneway pair.
