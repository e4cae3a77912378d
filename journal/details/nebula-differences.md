# Every known difference between 0.2.0 and Nebula 1.11

[The manual](../../docs/migrating.md) has those that an operator is likely to meet.
The tests run each role (host, lighthouse, relay and gateway) as Laneway among Nebula hosts and as Nebula among
Laneway hosts, for 1.6.1, 1.9.5 and 1.11.1.

### Ports and paths

| | Nebula | Laneway |
|---|---|---|
| Local UDP ports | `listen.port` | Also 128 ports above the ephemeral range (61000 and up by default), the same at every start. `lanes.ports` sets another range |
| Source address and link | Whichever the kernel chooses | The address that was called. Several links are used together where the routes are equal, and a tunnel leaves one that fails |
| Addresses told to lighthouses | Those of every interface | Leaves out interfaces that `listen.host` or `lanes.links.never` rules out |
| A dead path to a Nebula peer | Waits for it to heal | Moves to a pool port, which the peer logs as a roam, and later moves back |
| A path to a Nebula peer that flaps, drops long packets, or over 7.5% of all | Waits for it to heal | Moves likewise, and stays away from `listen.port` for 5 minutes or until idle |
| Nebula's `messages.tx.recv_error` | Counts packets for lost tunnels | Also counts Laneway's probes of a path, about one a second while long packets flow. With `send_recv_error: never` there, or `accept_recv_error: never` here, a path that drops only Laneway's long packets is not found |
| An idle tunnel whose peer has vanished | Keeps it | Ends it within minutes. An idle Nebula behind a NAT needs `punchy.punch` to keep its tunnel |
| An idle tunnel to a Nebula peer, when some path dies | Sends nothing | Tests it, for 10 minutes after its last data. That can double the time until `tunnels.drop_inactive` closes it |
| Nebula's `network.packets.lost` | Counts what was lost | Also rises by about 65,536 at each failover, since skipping that many counters makes Nebula refuse stragglers |
| TCP that is new or has been silent, at a failover or while it is unanswered | Waits for TCP's timeout | Repeats the last datagram, which the peer may count as a duplicate |
| An unanswered handshake | Is repeated from `listen.port` | Is repeated from pool ports too |
| A packet that the path has reordered | Is delivered | Is put back in order, or dropped and counted as `late` |
| A path narrower than the MTU | Needs fragments or ICMP | Between Laneway hosts, is measured and fitted. Toward Nebula, the same as Nebula |
| Looking for a preferred range or a direct path | Every `counters.try_promote` packets | By time: after 0.1 s, slowing to every 3.2 s while the tunnel is in use. If recv_errors from a Nebula peer are not sent or not accepted, once a minute |
| Asking the lighthouse about a connected peer | Every `counters.requery_every_packets`, at most once in `timers.requery_wait_duration` | Once in that duration, while a tunnel in use is relayed or outside `preferred_ranges` |
| A peer's addresses after its tunnel ends | Are forgotten | Are tried for another minute |

### Tunnels

| | Nebula | Laneway |
|---|---|---|
| recv_error, which anyone can forge | Closes the tunnel | Tests the tunnel |
| A new handshake from a connected peer | Replaces the tunnel at once | Replaces it after the first sealed packet |
| A newly blocklisted peer | Is closed at the next check | Is closed by the reload |
| A reload with a mistake in it | Applies the sections that are sound | Applies only new blocklist entries |

### Firewall and routes

| | Nebula | Laneway |
|---|---|---|
| A reply through another gateway to the same network | Is admitted | Is admitted if the rule that opened the flow covers that gateway too, as a `group`, `cidr` or `any` rule for both does |
| A peer whose new certificate no longer matches a rule | Keeps its flows until a reload | Loses them |
| A flow that has lost its rule, where a rule allows its replies | Is opened again by the next reply | Stays shut to its opener, until it times out or the other side sends a SYN or a ping. A UDP flow's opener is whoever spoke first. A TCP connection that began before the daemon did, or that had timed out, has the opener that the kernel knows. If it knows none, as on a gateway with no conntrack, the peer loses the connection if it is in use as its certificate changes, or if it has called that server before |
| A ping from a host that was just pinged, with the same identifier | Passes as a reply | Needs a rule |
| A refused TCP reset, with `reject` | Is answered with a reset | Is not answered |
| An idle flow | Can outlive its timeout | Ends within a second of it |
| Size of conntrack | Unbounded | 524,288 entries, and a flood evicts its own first. A flow through a gateway takes one more entry |
| Choice among weighted gateways | By ports | By addresses and ports, so a flow may change gateway at the swap. That breaks it if the gateways use NAT. A TCP connection that is made through another gateway, while its own has no tunnel, stays there. If its gateway stops, it stalls for up to 4 s before it moves |
| `tun.drop_local_broadcast` on a /31 | Drops the second address | Drops nothing |

### Operation

| | Nebula | Laneway |
|---|---|---|
| Console | `sshd` | Commands on a local socket |
| Certificates | `nebula-cert` | `laneway cert`, with the same flags and files. Either tool will do |
| Logs | | Other messages and fields, with a rate limit. Alerts that match log text need rewriting |
| Metrics | | Most of Nebula's names, and more |
| `-test` | Prints inline keys | Hides them |
| Tuning | `routines`, buffers and `tx_queue` are raised by hand | Sized to the machine. Remove `routines`, which is now a cap. Some keys are ignored |
| Capabilities | `CAP_NET_ADMIN` | Also `CAP_BPF`, for full speed only |
| DNS for a name that lacks the type asked for | An empty answer for A and AAAA | An empty answer for every type |
| DNS records | By UDP, with a TTL of an hour | Also by TCP, and PTR, with a TTL of 60 s. A revoked or expired host's name goes |
| A certificate in a TXT record | Its JSON, split at each quote and without the quotes | Strings that join to its JSON |
