# The routing table is the operator's word

This replaces the choice of links in [several links](links.md).

## The problem

Release 0.1.0 asked of each link only whether *some* route led out of it to the peer, and then held datagrams to that link. Held so, the kernel skips every route
through another link, and so passes over a VPN's table, a longer prefix and a better metric. It ranked links by guesses at their kind, and looked at a live tunnel again only when its address went.

`TestRoutingTableIsObeyed` sets up 17 kinds of host with `ip`, and counts with nftables the datagrams on links that must carry none. Nebula runs each too, and passes, which checks the test.
Release 0.1.0 failed 15 of the 17. The figures below are from that file's tests, on 4 cores of a shared 32-vCPU VM, at 2,000 datagrams a second each way.

| Change | 0.1.0 | Now |
|---|---|---|
| Tunnels are checked at each change of routes: datagrams around a VPN, in the third second after it came up | 2,045 | 0 |
| Metrics rank links, and the peer is told: datagrams on a backup | 2,894 | 0 |
| A private pair costs less: datagrams on the public link | 4,548 | 0 |
| Look-ups name the protocol and ports: datagrams around a rule for `sport 4242` | 4,040 | 0 |
| A pair that has never answered has four ports and backs off: 8 s toward an unreachable private address | 298 from 95 ports | 16 from 4 |
| A home in a VPN no longer stands for the peer's only address: time on a standby VPN after a cut | Over 15 s, the test's limit | 1.0 to 2.2 s, and 11 s after a cut of 30 s |
| An address on no interface is looked up as a destination | A Nebula caller is cut off | It is not |
| Addresses are listed once, not once for each interface: idle CPU with 500 veths, as a multiple of Nebula's | 3.2 | 0.47 |
| The same while a veth comes and goes each second. That change alone gave 1.9, ignoring such veths' events 1.0 to 1.2, and naming only addressed interfaces the rest | 4.5 to 5.2 | 0.8 |

Equal links lose nothing by this: 8 transfers had 99 to 103% of two links' sum in 12 trials of 9 layouts, on that shared machine.

## The design

`uplink` compares up to three of the kernel's answers: its own choice, its choice from one of our addresses, and its best route by one link. Each is the table's entry, with its table, prefix
length and metric. A link is a way if its entry has the table and prefix of the kernel's choice, or if a source rule leads out of it and passes over nothing longer.

| Question | Options | Chosen |
|---|---|---|
| How to know the routes | A copy of the tables and rules is a second kernel, and a router has a million routes | Ask. The netlink library cannot name ports, so `nic` writes that one request itself |
| Rules for a port, with 128 ports | Asking for each port multiplies the look-ups, and a rule for `sport 4242` would leave the lanes on the link that it was written to avoid | Ask for the listen ports, and hold all lanes to that link |
| How the peer learns of a backup | One cost for each address is wrong when a link is a backup for the internet and the best way to its own subnet | Each peer's Hello has its own costs. The format is unchanged, and a 0.1.0 peer sent none of its traffic to our backup |
| An address with no way to the peer | If it is left out, two hosts each wait for the other to name its private address. 0.1.0 reads the cost "unusable" as 0 for a new pair | It is offered at a cost above every backup |
| When a live tunnel moves | Whenever its route is not the kernel's choice: that cuts off a caller of our second address at every netlink event | When its route is forbidden, or has become costlier than it was |
| Who may prove an address | Probe IDs counted from 1. A random start is not enough, as the peer sees the IDs on other paths | A random ID for each probe. It has 32 bits where RFC 9000 has 64, since 0.1.0 must echo it |
| The IPv6 flow label | None: Linux routers hash the label in place of the ports, so all lanes would share a route. The kernel's: it is random for each connected socket | A hash of the ports and the destination, sent with each datagram |

While any program holds an exclusive lease on a flow label, the kernel refuses ours, and datagrams then go with the socket's.

## What failed, and wrong guesses

- **"An overlay that runs over ours is harmless, as it is dead whenever we are."** Not at the moment when the link returns. A renewal's handshake went through the VPN, so through the old
  tunnel. Nebula took the VPN's address for ours, and sent into its own device: 39,575 packets dropped there, and no answer. No route shows what a VPN runs over, so a live tunnel now tries no VPN but its own and those marked.
  The price is that an unmarked standby VPN takes over only when the tunnel has timed out, as under Nebula.
- **A search outlived its routes.** A longer prefix to a dead link silenced a tunnel with Nebula before we had seen the change. The search found the other link, and moved there just after the check. The check now also runs at each step.
- **Unpaced TCP in the link test.** Between Laneway hosts it passes, and is back. The two cases with Nebula had been paced from the start, and unpaced they stall for up to 7.8 s, in 0.1.0 too. With no fault at all they stalled for up to 2.3 s,
  as 16 transfers lose about 7% in a queue of 5 ms. So those stay paced. Some of those runs had a UDP gap of 1.8 s, when the link failed half a second into the tunnel's life; its cause was not found.
- **"The netlink events cost the idle CPU."** It was the poll for addresses to advertise. Under churn, most of what is left is `hostload`, which takes 35 ms to read 500 interfaces' queues.
- **Holding IPv4 to a link defeats ECMP over that link's gateways** (by reading `fib_select_path`), so such a route is left to the kernel.
