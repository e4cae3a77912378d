# Partly open: a gateway that answers late takes its flows back

**Found by** the `vrelay2` tester, a model: `vrelay2-late-gateway-reorders`. It is a regression of [calling a route's other gateways](second-gateway-never-called.md): b7a7fb0 passes the script.

**How it showed.** There was no tunnel to either of two masquerading gateways, and the flows' own was paused for 2.6 s. 38 datagrams of 80 came out of order, and 6 connections of 20 were reset.

**Cause.** After 2 s a flow went by the stand-in, but its earlier packets still waited for its own gateway. When that answered they left, and the flow moved behind another NAT.

**Fix, for the order.** A flow that goes to a stand-in takes its waiting packets along, and they leave first. The script's 80 datagrams all arrive, in order.
A first fix dropped those packets, and so lost 40. They come from the queue that is being read, so sending them needs no other lock.

**Still open.** The resets, of which 9 were seen both with the fix and without it. They are the price of not waiting for ever on a dead gateway.

**Rejected, by reading.** Keeping a flow on its stand-in. An idle flow is forgotten, and would then be reset later in its life, and a gateway that returns would not get its share back.
A longer wait only moves the threshold, and lengthens the gap after a gateway stops.

**Tests.** `TestWhatAFlowHasWaitingGoesFirstByTheStandIn`, in `internal/plane`. `TestFlowStaysWithTheGatewayThatItBeganBehind` is an expected failure.
`TestOtherGatewaysAreCalledWhenAFlowsOwnDoesNotAnswer` required that the earlier packets go on waiting, and now requires that none do.
