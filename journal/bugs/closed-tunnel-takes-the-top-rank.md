# Partly open: stragglers on a tunnel that we had closed were delivered, and muted the live one

**Found by** simulation (K2), and repeated by the `record` tester, a model. Script: `record-k2-stall-across-renewal`. Promise B2.

**How it showed.** The path from Nebula stalled for 4.5 s while the tunnel was renewed. Up to 181 datagrams were then delivered out of order, and the
live tunnel's were dropped for 1 s. In simulation, Nebula's tunnels A, B, A within 300 ms did the same with B's data.

**Cause.** Nebula declares no order among its tunnels, and may go back to an older one. So data on an older tunnel took the top rank if it came over 1 s after the change,
and a tunnel's first data always did.

**Fix.** Nebula does not go back to a tunnel that we have closed, so such a tunnel takes no new rank. If it never had one, it gets one only if the primary has had no
data since the close. First data that merely crosses the close is still delivered.

**Cost.** If the close is lost and Nebula does go back, its data is dropped until the close is repeated, within 2 s.

**Test.** `TestTunnelThatWeClosedTakesNoNewRank`, in `internal/plane`.

## A return before the close

Nebula goes back to a replaced tunnel if its check of that falls in the 250 ms before our close, its own certificate is unchanged, and its address is the lower.
Its data then passed for stragglers. Eight of 1.11.1, checking every 2 s, lost 142 datagrams as `late` over four renewals of their peer, in holes of up to 244 ms.

**Fix.** Once the peer has been heard on the new tunnel, the old one is sent a test (`mesh/fence.go`). The reply has the data's counter. Data below it keeps its old rank, however late it comes.
The first data above it was sealed after the change, so Nebula has gone back, and the tunnel takes the top rank. The same run then lost none.

**Wrong guesses,** both caught by reading. A test at the moment of the change is too early: Laneway without lanes takes a tunnel up only once it is confirmed.
And later data above the reply shows nothing, since Nebula may have left again.

**Cost.** One test for each busy tunnel that is replaced, and one atomic load for each run of a Nebula's packets. A tunnel that is taken up again is closed after 2.25 s.

**Tests.** `TestFenceTellsAReturnFromStragglers`, in `internal/plane`, and `TestNebulaThatGoesBackToItsOldTunnelIsNotMuted`, in `e2e`.

## What is left

Before that reply, which takes two round trips, nothing on the wire orders the two tunnels' data. A sender that went A, A, B puts the same datagrams there as one that went A, B, A,
so a receiver must treat both alike, and is wrong for one of them. No test is sent if the new tunnel has another path, since a drain then holds all that we send.

`TestFirstDataOnATunnelThatNebulaHasLeftIsNotDelivered` and `TestNebulaThatGoesBackToItsTunnelAtOnceLosesNothing` show the two sides of that doubt, and are expected to fail.
