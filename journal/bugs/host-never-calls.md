# A host whose link has no address of its own never called its peers

**Found by** a tester, which is a model: `hosts-never-calls` (five layouts) and `check-storm` (a sixth).

**How it showed.** 0 of 25 pings, while the underlay answered, with the address on `lo`, local by a route, link-local or also on a dead card, or with the peer behind
a forwarder on 127.0.0.1. 0.1.0 and Nebula worked. Such a host could be called, but got no lanes and no failover.

**Cause.** `uplink.Gone` meant two things: "has no address to send from" and "must carry nothing". A link with no global address, or none that `listen.host` covers,
got that cost, and so did each route that left by it. Two smaller faults: the last interface that held an address was taken for its owner, and a veth with no address was taken for a VPN.

**Fix.** A link's cost is that of leaving by it, and is `Gone` only for the overlay, `lanes.links.never` and a lost carrier. An address belongs to the holder that the route
leaves by, or to the host if several next hops hold it. Of a route's next hops, one that is `never`, a marked backup or dead is avoided by holding datagrams to the cheapest.

**Cost.** Between unnumbered next hops the kernel's hash chooses, as a pair is named by its addresses and not by its link.

**Wrong guess.** Counting unnumbered cards among "several links" would have held every path to its link on any server with a spare port. A route names its link there only if the kernel might take another.

**Tests.** `TestALinkThatOffersNoSourceStillCarries` (package nic, on the real kernel; 13 of its 14 cases failed) and `TestAnUnnumberedHostCallsAndFailsOver` (e2e).
