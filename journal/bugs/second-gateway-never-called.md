# A route's second gateway was never called

**Found by** the `peers2` tester, a model: `peers2-second-gateway-never-called`. b7a7fb0 has it too.

**How it showed.** One of a route's two gateways stopped, and there was no tunnel to the other. Its flows stopped for good. Nebula lost nothing.

**Cause.** Another gateway stood in only if it had a tunnel already.

**Fix.** Once a flow's own gateway has been awaited for 150 ms, its next packet calls the others.

**A regression.** At first one stood in as soon as it answered. The `vloss` tester, a model, put a healthy gateway 300 ms away (`vloss-slow-gateway-reorders-and-resets`). Connections began behind the
other's NAT, and 4 of 20 were reset when they moved. A gateway that is called so now stands in only once the flow's own has been awaited for 2 s, which is the gap after a stop.

**Test.** `TestOtherGatewaysAreCalledWhenAFlowsOwnDoesNotAnswer`, in `internal/plane`.

**Not changed.** A running flow stays on its stand-in until something else calls its own gateway, where Nebula returns it at once. That loses nothing. A TCP connection that began there [mostly stays](late-gateway-takes-its-flows-back.md).
