# Partly open: stragglers on a tunnel that we had closed were delivered, and muted the live one

> **Open: packets are reordered or lost.** A Nebula that briefly returns to its old tunnel loses what it sent there. If the network reorders just then, a few packets can be out of order.

**Found by** simulation (K2), and repeated by the `record` tester, a model. Script: `record-k2-stall-across-renewal`. Promise B2.

**How it showed.** The path from Nebula stalled for 4.5 s while the tunnel was renewed. Up to 181 datagrams were then delivered out of order, and the
live tunnel's were dropped for 1 s. In simulation, Nebula's tunnels A, B, A within 300 ms did the same with B's data.

**Cause.** Nebula declares no order among its tunnels, and may go back to an older one. So data on an older tunnel took the top rank if it came over 1 s after the change,
and a tunnel's first data always did.

**Fix.** Nebula does not go back to a tunnel that we have closed, so such a tunnel takes no new rank. If it never had one, it gets one only if the primary has had no
data since the close. First data that merely crosses the close is still delivered.

**Cost.** If the close is lost and Nebula does go back, its data is dropped until the close is [repeated](lost-close-mutes-a-nebula.md), within about 0.5 s.

**Test.** `TestTunnelThatWeClosedTakesNoNewRank`, in `internal/plane`.

## A return before the close

Nebula goes back to a replaced tunnel if its check of that falls in the 250 ms before our close, its own certificate is unchanged, and its address is the lower.
Its data then passed for stragglers. Eight of 1.11.1, checking every 2 s, lost 142 datagrams as `late` over four renewals of their peer, in holes of up to 244 ms.

**First fix.** A test of the old tunnel, whose reply's counter parted stragglers from a return. The same run then lost none. It left the first two round trips, and did nothing for first data that was read after later data.

**Fix.** The tunnels are [merged by the kernel's arrival stamps](../nebula-tunnel-order.md), where the options are too.

**Tests.** `TestNebulaThatGoesBackToItsTunnelAtOnceLosesNothing`, `TestLastingDataTellsAReturnFromStragglers` and `TestNewTunnelWaitsForTheOldOnesSocket`, in `internal/plane`,
and `TestNebulaThatGoesBackToItsOldTunnelIsNotMuted`, in `e2e`.

## What is left

Where the network itself reorders, a sender that went A, A, B and one that went A, B, A put the same datagrams on the wire. A receiver is wrong for one of them.

| Case | Outcome |
|---|---|
| B's first data is overtaken by A's later data, as on two paths | It is delivered out of order. `TestFirstDataOnATunnelThatNebulaHasLeftIsNotDelivered` is an expected failure |
| One path delays over 100 ms of A's last data past B's first, and the peer then sends nothing for that long | It is delivered out of order. The first fix dropped it |
| Nebula is back on A for under 100 ms, or sends there for less than that and then nothing for 1 s | That data is dropped as late, if its flow had used B |
| Nebula goes back while our close is on its way | That data is dropped: a round trip's at most |
| It goes back and comes forward again, all before we have its reply | What it sent on A is dropped |

## A return while our relay entry moves

Two tests with relayed 1.10.3 each failed once on a busy machine. The renewing host dropped 50 and 56 datagrams as `late`, in a hole of over 500 ms.

**Cause.** A return is believed only if it comes by the top tunnel's path. A host that renews also replaces its tunnel to the relay, and the new entry counted as another path.
Both tests renew so. The cause was found by reading and repeated in a unit test, not traced in the failed runs.

**Fix.** Entries at one relay are one path. `TestRelayedNebulaGoesBackAsOurEntryMoves`, in `internal/plane`, lost 60 packets of 70 before.
