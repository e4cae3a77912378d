# A route's second gateway was never called

**Found by** the `peers2` tester, a model: `peers2-second-gateway-never-called`. b7a7fb0 has it too.

**How it showed.** One of a route's two gateways stopped, and there was no tunnel to the other. Its flows stopped for good. Nebula lost nothing.

**Cause.** Another gateway stood in only if it had a tunnel already.

**Fix.** Once a flow's own gateway has been awaited for 150 ms, its next packet calls the others. Nebula calls them at once, but a flow could then start on the wrong one while both work. The script loses 3 pings of 386.

**Test.** `TestOtherGatewaysAreCalledWhenAFlowsOwnDoesNotAnswer`, in `internal/plane`.

**Not changed.** A running flow stays on its stand-in until something else calls its own gateway, where Nebula returns it at once. That loses nothing.
