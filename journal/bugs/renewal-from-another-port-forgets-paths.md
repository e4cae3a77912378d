# A renewal that came from another port forgot which paths work

**Found by** the `record4` tester, a model. Script: `record4-relayed-renewal-meets-old-dead-paths`. Promises C4 and O13.

**How it showed.** Six paths of eight had long been dead. In 8 renewals of 30, a relayed pair of Laneways lost 0.4 to 0.8 s in one direction.

**Cause.** Message 1 got through only from a pool port. The responder took that for a peer that had moved, so its new tunnel inherited nothing, and began on a way back that had never been answered.

**Fix.** A tunnel to another port of the same address inherits too, if the old base is stable and the peer was heard in the last 0.7 s. The script then lost nothing in four runs, with 24 renewals.
In simulation, a crash behind a random-port NAT, and a NAT that restarts during the renewal, stalled just as long as before.

**Not chosen.** Ignoring the port always. An idle tunnel's paths may all have gone with a NAT's mappings. So an idle tunnel still finds its paths afresh.

**Test.** `TestRenewedHopKeepsOffPathsThatHaveLongBeenDead`, in `internal/sim`, failed on 30 seeds of 30 before. A first form, with six dead links, failed on none. It now drops all that leaves a listen port.

**A first form missed direct tunnels,** as the `vloss4` tester, a model, showed with `vloss4-renewal-behind-nat-loses`: 5 runs of 16 lost data, up to 1.1 s at a renewal. It asked for an answered probe, and a base whose data is reported sends few. With any packet counted, that tester lost nothing in 16 runs. `TestRenewalFromANewMappingKeepsTheWayBackThatWorks` lost 53 packets before. A simulated crash with a NAT's restart loses as much with either form.
