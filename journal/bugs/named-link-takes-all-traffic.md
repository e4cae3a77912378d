# A link in `lanes.links.use` took all the traffic

**Found by** a tester (a model): `manual-use-takes-all-traffic`. Release b7a7fb0 has it too.

**How it showed.** With two uplinks and the second one named, transfers to a public address sent 0 MB by the first and 53 MB by the second. They now send 52 and 51.

**Cause.** A public pair costs one more than a private one. That was waived for a named link, so that it could tie with a private link. With no private link, it beat the main uplink instead.
The lab's addresses are all private, so no test saw it.

**Fix.** Lanes waive it only if that makes a tie with a private pair of the same peer which has answered. A tunnel with Nebula uses one link at a time, and gets no waiver.

**Rejected.** Waiving it for all links once any is named, which would put traffic on a public link that nobody named. Waiving it for the links that lead to the same address,
which misses a peer that has a different address for each link.

**A dead private pair** still counted, so that a named public link shut out an unnamed one. It no longer counts once it was already overdue at its last trial.
Leaving out every silent pair was rejected: a pair is silent after one overdue probe, and while the base is still on it, the named link would then be too costly just when it is needed. A trial comes only after the base has left.

**Test.** `TestNamedLinkTiesWithTheBest`, which has both cases. The second fix was not run on real daemons.
