# Several links: the exact rules of 0.2.0

[The manual](../../docs/links.md) has what most hosts need. [Links](../links.md) and [the routing table](../routing-table.md) say why the rules are so.

## The routing table decides

Laneway changes no route, and puts nothing on a link that the routing table keeps Nebula off. For each address of a peer it asks the kernel, as
a UDP datagram from `listen.port` with `listen.so_mark` would. A change of routes or rules holds for live tunnels within 2 s.
It asks again each second, as the kernel announces nothing when a route expires. Beyond about 1,000 addresses they take turns.
Under `ip vrf exec` it asks in that VRF.

| Beside the route that the kernel chooses, another link has | That link is |
|---|---|
| A next hop of the same route, or the same prefix and metric | Used with it |
| Its own subnet, on which the peer has an address too | Used with it |
| A source rule, and no route in the main table that ranks it | Used with it |
| The same prefix and a worse metric, with or without a source rule | A backup, in the order of the metrics |
| The same prefix, and a worse metric than a route that refuses | Not used, or a backup if a source rule leads to it. For IPv4 that metric is read only from the first 4,096 routes of the main table, which begin with the default routes |
| Only a shorter prefix, or a route in a table that a rule passes over | Not used, even if the chosen route is dead |
| Any route, when the kernel chooses a tunnel or a route that refuses | Not used |

DHCP clients and NetworkManager give each default route its own metric, so a second uplink is usually a backup. To share the load, name it in `lanes.links.use`
or make the metrics equal. A Laneway peer is told what each address costs, and keeps its own traffic off our backups too.

To use several links, `listen.host` must be `0.0.0.0`, or `[::]` for IPv4 and IPv6 together.

A link needs no address of its own. From an address on `lo`, as with BGP unnumbered, the kernel chooses among the route's next hops.
Set `net.ipv4.fib_multipath_hash_policy=1`, or its IPv6 twin, so that it does so for each lane. Otherwise all take one hop.
If that dies silently, the tunnel moves to the route's other links. Lanes then stay there. A tunnel with Nebula returns once the hop works, though over IPv6 it may stay too. Only the kernel can choose between two gateways on one link, so those need that setting.
If a hop's link is marked `never` or `backup`, or has no carrier, all lanes take the best of the others. Such a backup serves only while they are dead, or once they have left the route.
An unnumbered link whose route has a worse metric is a backup too, from the address that the kernel chose. It ranks among the others by its metric, and `lighthouse.local_allow_list` can leave it out by name.
It comes before a marked link that has the best route, unless that address is the marked link's own. A `backup` link then lends it only once it has failed, and a `never` link not at all.
Nothing is lent where only a rule for `listen.port`, or a netfilter mark, keeps the route out of the overlay.

Two kernel settings can keep IPv4 from arriving by a second link. `laneway doctor` checks both.

| Check | When | Fix |
|---|---|---|
| `rp_filter` | Reverse-path filtering is strict, as on Red Hat, and only metrics tell the routes apart | `rp_filter=2`, or a source rule for each link |
| `arp_flux` | Two links are in one subnet, so either may answer ARP for both | `arp_ignore=1` and `arp_announce=2` |

When a link is lost, the kernel is made to probe its IPv4 neighbours on the others, in case they had learnt the lost link's hardware address.

A host answers from the address that was called, and by the link that the call came in on, if that link has the address and the table above allows it.
Otherwise the kernel picks the link. If that is a VPN which the call did not come through, the answer takes the VPN's address.

## Which links carry traffic

A tunnel uses the best pairs of addresses that work, and no others. Both hosts' links count. From best to worst:

| | Link | Role |
|---|---|---|
| 1 | Wired, between private addresses. Or in `lanes.links.use`, once a private pair to the same Laneway peer has answered | `used` |
| 2 | Wired, with a public address at either end | `used`, or `backup` while private links reach all its peers |
| 3 | Its port has under a quarter of the speed of the fastest. A still slower one comes after it | `backup` |
| 4 | Wireless | `backup` |
| 5 | A tunnel, a bridge with only containers or VMs on it, or left out by `lighthouse.local_allow_list`. It serves only a peer that calls it, or that the kernel routes through it | `unused` |
| 6 | Any of those, to an address outside `preferred_ranges`, if that is set | |
| 7 | Mobile | `backup` |
| 8 | Its route has a worse metric. So no guess at a link's kind or speed overrides the metrics | `backup` |
| 9 | In `lanes.links.backup` | `backup` |
| | Left out by `listen.host`. Its addresses do not answer, and lighthouses are not told of them. It carries only what the kernel routes through it | `never` |
| | In `lanes.links.never`. Likewise, but it carries nothing | `never` |

A link in `lanes.links.use` counts as wired, whatever its kind, speed or metric.
The ranking is for each peer: a 1 Gbit/s uplink carries all the traffic of the peers that a 100 Gbit/s storage network does not reach.
The role in `status` follows the default routes, so a `backup` still serves the peers on its own subnet, and Wi-Fi with the best metric is `used`.
While one of a peer's addresses works, another that has never answered is tried from 4 ports, after 2 s, 4 s and so on up to every 30 s, and only while data flows.

The kernel itself keeps the daemon's datagrams off a `never` link, by an nftables table, `laneway-NUMBER`, that goes with the process. `nft list ruleset` shows it. Leave it out of a ruleset that you save as JSON.
Before Linux 5.12 the daemon warns instead, and such a link can carry datagrams for a moment as the routes change.

Among links of one rank, speed is measured. A slow link takes a transfer only if that gets more there than its share of a fast one.

## When no route is allowed

Nothing is sent to a peer's address, not even an answer, while one of these holds:

- The kernel has no route to it, or chooses one that refuses. For IPv4, a source rule does not get around that.
- Its only route is into the overlay's own device, into a VXLAN, GRE or IPIP tunnel that is tied to that device or its address, or by a link in `lanes.links.never`.
- `lighthouse.remote_allow_list` refuses it. Probes that come from it are not answered either.

A route by a link with no carrier is never chosen, but answers are left to the kernel.

A tunnel moves to another of the peer's addresses if one works. Otherwise its packets are dropped as `forbidden`, and `status` gives the reason under `peer_forbidden`,
or under `handshake` once the tunnel has timed out.

## When a link fails

| Tunnel | A link fails | It comes back |
|---|---|---|
| With Laneway | Its lanes and the base move to other links, and to a backup if no better one answers for 200 ms. They also leave a link that loses over about 5% for one that loses clearly less, unless a queue explains the loss. Order is kept | It is tried every 2 s at most while data flows, or every 30 s if it has never answered, and flows return |
| With Nebula | The tunnel moves, and the peer logs a roam. It also leaves a lossy link for a backup that answers 111 probes in a row, unless a queue explains the loss | The tunnel returns within 30 s, unless it left for a link as good after a lost carrier or address |
| New | The handshake is sent by every equal link from its second try, and by backups from its third | |

A failover takes the first backup that answers, and then moves to a better one that works. A route that becomes the best is probed before a tunnel moves to it.

A better link is taken again only once probes show that it loses no more than the one in use. That takes about 190 of them.
A Nebula answers probes with `recv_error`. If it sends none, or this host accepts none, its tunnel leaves neither a lossy link for a backup, nor a backup for a better one.
It tries the best link with a single test, slowing to one in 30 s for each of IPv6's next hops. That may return it to a lossy link, and if the link only sends, a test can lose some of the peer's packets.

A VPN may itself run over the overlay, so a live tunnel does not fail over to a peer's address in one, unless it is in `lanes.links.backup`. As with Nebula, a new
tunnel takes it once the old one has timed out. Either way the tunnel leaves the VPN within 30 s of a better link's return.

Lighthouse traffic takes these tunnels, and so fails over with them.

## Limits

- A rule that names a port is read for `listen.port` and the peer's, and then holds for all lanes. If it keeps only `listen.port` out of the overlay, they take only its route's first next hop.
  So exempt `lanes.ports` too, or use `listen.so_mark`. Rules that match the TOS are not seen.
- A mark that nftables sets is seen only where it keeps the daemon's datagrams out of the overlay, and then holds for all lanes too. To see it, the daemon sends each such address up to seven single bytes a second,
  with a TTL of 1, which stay in the host unless they are marked. Each other port that the peer sends from can add a few, and so does each mark's link while none is marked.
  The pool counts as marked if its lowest and highest ports are, and the peer's if one is. With more than 16 marks, or if any mark leads to a `never` link, give the mark in `listen.so_mark`.
- A host with more than eight veths that have no address takes them for containers', and none for a backup of a worse metric.
- An `unreachable` rule looks like a missing route, so a source rule that comes before it still makes a way. Use `prohibit` or `blackhole`.
- A call that comes in by a link with no route back is answered from the called address by another link, whose provider may filter that.
- One transfer gets one link, unless it is striped.
- A lighthouse keeps only ten of a host's addresses of each family, so those of `used` and `backup` links are reported first.
- A host offers 16 addresses, one or two of each family for each link, and a tunnel has at most 32 pairs.
- A second link needs one end of the pair to be reachable on `listen.port`. Between two hosts that are both behind NATs, only the tunnel's first pair is punched.
- A peer can begin a tunnel only at an address that it knows. List each of a lighthouse's addresses in `static_host_map`.
- A Nebula peer behind a NAT or stateful firewall hears only the addresses that it has sent to. Its tunnel changes links once a lighthouse has had it punch, which takes its `punchy.delay`.
- If an idle tunnel's link fails silently and a Nebula peer speaks first, it likewise waits for Nebula's timeout, unless other traffic has shown the failure.
- An IPv6 host opens up to 288 more sockets for each link. If that would leave fewer than 128 free files, it warns, and cannot hold some datagrams to their link. Allow it 4,096 files.
- The path MTU is one for the whole tunnel. A link that is narrower than `tun.mtu` is not used while an equal one carries full packets.
