# Open: a route's dead next hop is not left unless the kernel hashes ports

**Found by** a tester, which is a model: `core3-unnumbered-link-never-left`.

**How it shows.** A host has its address on `lo`, and a default route with a next hop on each of two unnumbered links. All lanes take one link. When that dies with its carrier up, nothing passes
until the route is withdrawn, and `status` blames the peer. With `net.ipv4.fib_multipath_hash_policy=1` the links share, and the stall is 0.2 s.

**Cause.** Paths differ in their addresses and ports, and the choice among one source's equal next hops is left to the kernel. By default that hashes only the addresses.
A path that is held to a link, [to keep the pool out of the overlay](pool-enters-the-overlay.md), takes the first hop whatever the setting.

**No fix was built.** Each pool port could be held to a hop. Pairs, costs and answers all take a source to have one link, so they would have to tell two apart.
Choosing beneath them, in the sockets, would change a live path's link unknown to the guard of order. Neither helps with two gateways on one link, as a socket cannot name a gateway.

**Test.** `TestAnUnnumberedHostLeavesADeadNextHop` (e2e), whose case with the default setting is expected to fail.
