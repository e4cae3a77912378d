# Stragglers on a tunnel that we had closed were delivered, and muted the live one

**Found by** simulation (K2), and repeated by the `record` tester, a model. Script: `record-k2-stall-across-renewal`. Promise B2.

**How it showed.** The path from Nebula stalled for 4.5 s while the tunnel was renewed. Up to 181 datagrams were then delivered out of order, and the
live tunnel's were dropped for 1 s. In simulation, Nebula's tunnels A, B, A within 300 ms did the same with B's data.

**Cause.** Nebula declares no order among its tunnels, and may go back to an older one. So data on an older tunnel took the top rank if it came over 1 s after the change,
and a tunnel's first data always did.

**Fix.** Nebula does not go back to a tunnel that we have closed, so such a tunnel takes no new rank. If it never had one, it gets one only if the primary has had no
data since the close. First data that merely crosses the close is still delivered.

**Cost.** If the close is lost and Nebula does go back, its data is dropped until the close is repeated, within 2 s.

**Left.** If Nebula leaves a tunnel before we have closed it and before any of its data has come, nothing on the wire tells that data from newer data: the two
tunnels' counters are unrelated. A sender that went A, A, B puts the same datagrams on the wire as one that went A, B, A, so a receiver that delivers the first case
must deliver the second. The same holds for data that is over 1 s late on a tunnel that we still hold open.

**Tests.** `TestTunnelThatWeClosedTakesNoNewRank`, in `internal/plane`. `TestFirstDataOnATunnelThatNebulaHasLeftIsNotDelivered` shows what is left, and is expected to fail.
So is `TestNebulaThatGoesBackToItsTunnelAtOnceLosesNothing`, the other side of that doubt: if Nebula returns to its old tunnel before our close arrives, its data is taken for stragglers until then.
