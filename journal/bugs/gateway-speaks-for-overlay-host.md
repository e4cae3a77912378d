# A gateway could use another overlay host's address

**Found by** a tester, a model, that compared us with Nebula 1.12's source. Script: `field-gateway-speaks-for-overlay-host`.

**How it showed.** A gateway had the unsafe network 0.0.0.0/0. A machine on its LAN sent from a third host's overlay address, and passed a rule that admitted only that address.

**Cause.** Any address in an unsafe network was the peer's to use, as in Nebula up to 1.11.

**Fix.** An unsafe network vouches for no address in our own overlay networks. 1.12 checks only inbound packets. Here one test serves both
directions, since an overlay address is always routed to its holder and so never reaches a gateway's check. Nothing else was tried.

**Cost.** A gateway can no longer pass one overlay host's packets to another without masquerading them. The replies never came back through it.

**Test.** `TestAGatewayCannotSpeakForAnOverlayHost`.
