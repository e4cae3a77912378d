# With rules for all the daemon's ports, every lane took the first gateway

**Found by** a tester, which is a model: `vnet-sport-rule-pins-one-gateway`. It came with [holding the pool out of the overlay](pool-enters-the-overlay.md), and no release has it.

**How it showed.** A client of an exit node exempted the listen port and all of `lanes.ports`, to a route with two next hops. Only the first was used, and when it died all flows stopped.

**Cause.** The pool's route was asked for source port 0, which no rule for the real pool matches. So the pool seemed to enter the overlay, and every path was held to the first hop's link.

**Fix.** The route is asked for real ports: one for each part of the pool that the rules tell apart.

**Rejected.** Asking for the pool's first and last ports, which misses a gap between two rules.

**What is left.** Where only the listen port is exempt, or a mark from nftables does it, paths must be held, and [take one next hop](next-hops-are-left-to-the-kernel.md).

**Test.** `TestPathsAreHeldOnlyIfAPoolPortWouldEnterTheOverlay` (package nic, on the real kernel). It fails if the route is asked for a port outside the pool.
