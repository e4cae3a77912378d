# A better route by a dead link drew working tunnels to it

**Found by** the `vlinks3` tester, a model: `vlinks3-dead-ipv6-gateway-draws-tunnel-back`. Promises H3, N5, C4.

**How it showed.** The first of two IPv6 gateways was silently dead. A tunnel with Nebula lost 28% for as long as that lasted. On unnumbered links, either kind of peer lost up to 1.3 s every 16 s.

**Cause.** Linux passes over a router that does not answer, and takes it again each time that it asks. When its route became the worse one, a tunnel with Nebula was moved untested. A path by unnumbered links just followed the kernel.

**Fix.** A tunnel whose path is still allowed moves only once the better route is proved. While the kernel passes over a route of a better metric, paths are held to the link that it chose. The script's three variants lose nothing in 60 s.

**Cost.** A tunnel with Nebula follows a change of metric about 0.4 s later, or nine round trips if that is longer. An IPv6 route that is left to the kernel takes a look-up for each other link.

**Not changed.** An unnumbered host's path follows the kernel if a route that was withdrawn is announced again while its link is dead. That is a failover like any other, and took 0.4 s.

**Tests.** `TestAPathDoesNotFollowIPv6BackToADeadRouter` (package nic) and `TestABetterRouteByADeadLinkDrawsNoTunnel` (e2e). Both failed before.
