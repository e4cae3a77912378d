# Partly open: a route's dead next hop was not left unless the kernel hashed ports

> **Open: traffic stays down.** A link's first next hop, or any over IPv6, that dies silently is not left for another on that link. Set `fib_multipath_hash_policy=1`.

**Mended for hops on different links. Partly open for two gateways on one link.**

**Found by** a tester, which is a model: `core3-unnumbered-link-never-left`.

**How it showed.** A host had its address on `lo`, and a default route with a next hop on each of two unnumbered links. All lanes took one link. When that died with its carrier up, nothing passed
until the route was withdrawn, and `status` blamed the peer.

**Cause.** Paths differed in their addresses and ports, and the choice among one source's equal next hops was left to the kernel. By default that hashes only the addresses.

**Fix.** A path may be held to any equal link of its route. Every search also tries the ports in use by each hop, for NATs and ACLs. From its second round it holds each other port to a hop, so it tries no fewer ports.
A repeated handshake, and the reply to one, leave by every hop. Until there is a fault, the choice stays the kernel's.

The script now stalls for 0.26 s. So do next-hop groups, a peer behind a stateful firewall, and Nebula with or without recv_errors (0.21 to 0.35 s, a run each). An upgrade then lost nothing, nor did the hop's withdrawal.
A new tunnel beside a dead hop takes 0.7 to 2.4 s, as it begins on the kernel's.

**Cost.** A search sends one more probe a round for each hop. A path that is held [loses packets if its hop is withdrawn](withdrawn-hop-loses.md).

**A hop in `lanes.links.backup`** was at first left out: costs belong to pairs of addresses, so nothing would have brought a lane back from it. A path that is held to one now costs more than its pair.
It is tried when a backup with an address would be, and left as that is. Both kinds of peer stall for 0.3 s.

**An unnumbered link with only a route of a worse metric** was left out too, as no look-up of the chosen route names it. Nothing passed in the 15 s that a test waited.
Each link with no address of the source's family is now asked for a route of the same prefix, and is then such a backup. It also serves at once if the chosen link has no carrier.
The links are asked only when a search or a third call needs them. Eight runs, over both families and with both kinds of peer, stalled for 0.2 to 0.9 s, and returned with no loss.

**Rejected.**
- Asking every veth. A node with 500 pods would make 500 look-ups for each peer, so beyond eight none is asked. Listing the routes instead would read a whole BGP table.
- A pair of addresses for each hop. That would split a search's probes three ways, and the paths that a sheltered peer opens belong to one pair.
- Choosing in the sockets. That would change a live path's link unknown to the guard of order.
- Trying one hop a round, from the second. A new tunnel with Nebula then took 2.8 s.

**Two gateways on one link.** Each way to steer a datagram was tried on the kernel, 32 times, with the default hash.

| Tried | Result |
|---|---|
| Other ports, DSCP or marks | One gateway took all |
| **Holding it to the link, over IPv4** | **The link's first gateway took all, though the hash had chosen the second** |
| A source route | Reaches each, but as the datagram's destination, and Linux drops it by default |
| A raw socket with `IP_HDRINCL` | Reaches each. It needs `CAP_NET_RAW`, which the unit withholds, and has no segmentation offload |
| `IPV6_NEXTHOP` | Refused |
| IPv6 flow labels | Reach each. Not built: every send would have to carry the path's label, and a path has none |

So over IPv4 a search now holds half its paths to such a link. A dead second gateway is left in 0.2 to 0.4 s by both kinds of peer, where nothing had passed. Where ports are hashed, lanes then lean to the first gateway.

**What is left.** A dead first gateway that the hash has chosen, and any over IPv6, short of `fib_multipath_hash_policy=1`.
A path that is held [to keep the pool out of the overlay](pool-enters-the-overlay.md) keeps to the first hop.

**Tests.** `TestAPathMayBeHeldOnlyToAnEqualNextHop` (package nic). In `e2e`, `TestAnUnnumberedHostLeavesADeadNextHop` and `TestAnUnnumberedHostMakesTunnelsBesideADeadNextHop`.
For a backup, `TestSomePathTakesAnUnnumberedBackup` and `TestAnUnnumberedBackupServesOnlyWhileTheOtherHopIsDead`.
For a worse metric, `TestAnUnnumberedLinkBehindTheKernelsChoice` and `TestAnUnnumberedLinkOfAWorseMetricIsABackup`. For one link, `TestADeadSecondGatewayOfALinkIsLeft`, and `TestSomePathTakesEachGatewayOfALink`, which is expected to fail for the first.
