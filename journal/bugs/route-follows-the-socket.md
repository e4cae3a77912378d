# Probes vouched for a route that the traffic did not take

**Found by** the `strain` tester, a model: `strain-vxlan-strands-hosts-from-lighthouse` and `strain-vxlan-hashes-the-socket`. Promises 2 and 4.

**How it showed.** Over VXLAN, with two paths of eight dead, 6 hosts of 12 reached no new peer in 30 s, while `status` showed their lighthouse as connected.
Containers on a host with `fib_multipath_hash_policy=1` did the same. On such a network each upgrade also lost packets, or reordered them at a Nebula.

**Cause.** Send sockets are connected, [for the sake of transmit rings](../transmit-rings.md). `connect` gives a socket a random `sk_txhash`, and VXLAN and the kernel's multipath routes use that in place of the ports.
Each port had two sockets, with DF and without. Probes took the first, and queries, tests, closes, handshakes and Nebula's relay frames the second. An upgrade made new sockets for all but the busy ones.

**Fix.** A path has one socket (`udp/fragmenting.go`). Its `IP_MTU_DISCOVER` changes when a send needs another, under the lock that renews the ring. Datagrams that fit any path take it as it is.
An upgrade hands over every socket that has ever sent, which can be more than the 253 that one write carries.

| Not chosen | Why |
|---|---|
| Sending all that fits by the DF socket, as the report suggested | Long frames and long packets to a Nebula would still take a route that no probe does |
| A socket with no hash | Only `connect` gives a socket the route by which the kernel remembers its ring, and no option clears the hash |
| DF for each send | IPv4 has no such control message |

**Cost.** Where long datagrams of both kinds share a socket, each change is one more system call, or two for IPv6, and waits for the sends under way. That takes a Nebula and a Laneway on one pool port, or in one of the listen port's 16 rows.
A short datagram now has whichever DF the socket last had. There are half as many send sockets. An upgrade from 0.2.0 still changes the routes once.

**Tests.** `TestAPortPairHasOneRouteOverVXLAN`, on the real kernel, and `TestALineCarriesMoreDescriptorsThanOneWriteCan`. `TestDontFragment` now changes each socket both ways.
