# A second link sent only from its transfer network's address

**Found by** a tester, which is a model: `vhost-second-link-takes-transit-address`. It came with [the fix for the opposite case](second-link-wrong-source.md), and no release has it.

**How it showed.** A backup link had a routed /32, and then an address in an unrouted transfer network that held its gateway. When the first link failed, a tunnel with Nebula stalled for all 11 s watched. b7a7fb0 took 0.3 s.

**Cause.** The route's source replaced the link's first address. We had guessed that the kernel's choice always works, but a route without `src` has merely the address nearest its gateway.

**Fix.** Where the two differ, both are ways to the peer, the route's first, and probes decide. The script stalls for 0.55 s, and `core3-second-link-wrong-source` for 0.3 s.

**Cost.** One more pair of addresses to probe for each such link.

**Test.** "a backup with a transfer network" in `TestALinkThatOffersNoSourceStillCarries` (package nic, on the real kernel) failed before. "a backup with two addresses" now expects both too, as the host cannot tell the cases apart.
