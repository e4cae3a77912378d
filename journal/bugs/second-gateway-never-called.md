# A route's second gateway was never called

**Found by** the `peers2` tester, a model: `peers2-second-gateway-never-called`. b7a7fb0 has it too.

**How it showed.** One of a route's two gateways stopped, and there was no tunnel to the other. Its flows stopped for good. Nebula lost nothing.

**Cause.** Another gateway stood in only if it had a tunnel already.

**Fix.** Once a flow's own gateway has been awaited for 150 ms, its next packet calls the others.

**A regression.** At first one stood in as soon as it answered. The `vloss` tester, a model, put a healthy gateway 300 ms away (`vloss-slow-gateway-reorders-and-resets`). Connections began behind the
other's NAT, and 4 of 20 were reset when they moved. A gateway that is called so now stands in only once the flow's own has been awaited for 2 s, which is the gap after a stop.

**A gateway that answers after 2 s.** The `vrelay2` tester, a model, paused one for 2.6 s (`vrelay2-late-gateway-reorders`). It was then sent what had waited for it, and 39 datagrams of 80 came out of order.
A flow that takes a stand-in now drops its own waiting packets, as `no_tunnel`. So the script loses 40 and reorders none. Sending them by the stand-in would need their queues' locks in the middle of a batch, and was not built.

**Open.** Flows then return to their own gateway, and behind NATs 6 to 9 connections of 20 are reset. b7a7fb0 waited, and so lost and reset nothing, but it waited for a dead gateway for good, which is worse.
Keeping a flow on its stand-in has not been tried. The test below shows the return as an expected failure.

**Test.** `TestOtherGatewaysAreCalledWhenAFlowsOwnDoesNotAnswer`, in `internal/plane`.

**Not changed.** A running flow stays on its stand-in until something else calls its own gateway, where Nebula returns it at once. That loses nothing.
