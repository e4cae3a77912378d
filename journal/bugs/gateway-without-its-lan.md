# A gateway whose LAN was down kept its share of the flows

**Found by** a tester that is a model: `reports-gateway-without-its-lan-keeps-flows`. With one of two gateways off its LAN, 17 to 20 of 40 calls were answered, and the client's `status` had nothing. Nebula 1.11.1 does the same.

**Cause.** A gateway was judged only by its tunnel.

**Fix.** The gateway watches its links (`nic/lans.go`), and tells its Laneway peers which connected networks it has lost: three times at once, and then every 5 s. A client that has another gateway for such an address gives that the new flows (`route/losses.go`).
TCP connections wait 10 s for their own, as a move resets one that is masqueraded. If every gateway has lost the LAN, nothing changes. A gateway can shed only its own flows, so its word needs no more proof.

| Not chosen, by reasoning | Why |
|---|---|
| Clients ask their gateways | Idle pairs would pay for it all the time. A notice costs nothing while all is well |
| Read the gateway's ICMP errors | With a default route it sends none: the packets leave by its uplink |
| Count unanswered SYNs for each gateway | It would work with a Nebula too, but a dead server looks the same, and UDP gives no sign |
| Bypass the gateway, as when it is silent | That takes all its LANs, and drops the stand-in's resets for as long as it lasts |
| Also follow routes that vanish | A routing daemon withdraws specific routes while a wider one still works |

**Not covered.** A Nebula at either end. A LAN that lies behind a router, or fails with its carrier up. A LAN whose address was already gone when the gateway's daemon started. Nothing is handed over at an upgrade, so a client may use that gateway again for a few seconds.

**Tests.** `TestRoutingLeavesAGatewayThatHasLostItsLAN`, `TestAGatewayThatHasLostItsLANGetsNoNewFlows` and `TestAGatewayKnowsWhichLANsItHasLost`.
