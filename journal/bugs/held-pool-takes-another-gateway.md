# Partly open: the pool went around a rule for the listen port

> **Open: traffic stays down.** A Nebula has no failover if only our `listen.port` has a route. Exempt `lanes.ports` too, or use `listen.so_mark`.

**Found by** a tester, which is a model: `vnet-pool-goes-around-the-rule`, `vnet-held-pool-has-no-route` and `vnet-upgrade-with-sport-rule-loses`.
The wrong gateway and the loss came with [holding the pool out of the overlay](pool-enters-the-overlay.md), and no release has them.

**How it showed.** A rule or a mark sent the listen port past the overlay by one gateway. Lanes took another on the same link, or asked for the far peer by ARP. An upgrade from b7a7fb0 lost 8 to 55 datagrams there.

**Cause.** Holding a datagram names a link and not a route, so the pool took whatever the main table had on that link. And every path that was not held was forbidden, as inherited ones are, though the rule routes the listen port's.

**Fix.** The pool's route by that link is looked up. Unless its gateways are among the listen port's, only the listen port sends. Under a rule, that need not be held.

**Cost.** On such a host lanes take only the peer's pool.

**Open, and no fix is possible.** A tunnel with Nebula then has no other port to fail over to, as before. Nebula has one port, and the host's rules let one of ours reach it, so there is one path.
The test shows that a plain socket on another port gets nothing there, held to the link or not. A UDP socket cannot name a gateway, and to add a route would go around the operator's rule.
An exemption of `lanes.ports` too, or `listen.so_mark`, gives it the pool.

**Tests.** `TestThePoolTakesNoOtherGatewayThanTheListenPort` and `TestPathsAreHeldOnlyIfAPoolPortWouldEnterTheOverlay` (package nic, on the real kernel).
`TestATunnelWithNebulaFailsOverUnderARuleForTheListenPort` (e2e) is expected to fail.
