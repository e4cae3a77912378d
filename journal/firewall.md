# The firewall's flow table

Figures are from a shared 32-vCPU AMD EPYC VM with Go 1.26, and vary by tens of percent between runs.

## The problem

Every packet passes the firewall, on every worker. Nebula's conntrack is one map under one mutex, written for each
packet to restart its timeout, with no size limit. With several routines it puts a per-thread cache in front, which can
admit a flow for a second after a reload has banned it. We wanted exact verdicts, a bound, and nothing written by all threads.

## What was tried

Time per packet of a known flow, over all threads together (`BenchmarkThreads`). The two maps were throwaway
benchmarks that did the lookup and the timeout's write and no address checks, so they are flattered.

| Table | 1 thread | 16 threads, a flow each | 16 threads, one flow |
|---|---|---|---|
| Go map, one mutex | 34 ns | 87 ns | not run |
| Go map, 64 mutexes | 60 ns | 5 ns | 133 ns |
| Read-only buckets, `maphash.Comparable` | 47 ns | 11 ns | 3.0 ns |
| **Read-only buckets, multiply-and-fold hash** | **16 ns** | **4 ns** | **1.2 to 4.6 ns** |

Sharded maps do well until threads meet on a flow, and that is the ordinary case: a transfer's data and its
acknowledgements share one entry and run on different workers. The 16-thread columns are noisy; only the gaps of
ten times and more mean much.

A wrong guess: that `maphash` with AES instructions would cost under 10 ns. Replacing it took off 30. Four seeded
multiplications spread keys as well: the first eviction came at 365,000 to 377,000 flows with `maphash` (3 seeds), and
at 347,000 to 386,000 without (20 seeds).

## The design

- **A known flow writes nothing.** Buckets have a sequence number, so readers take no lock. An entry lives up to a
  second past its timeout, so a busy flow's is refreshed once a second.
- **An entry remembers what it was judged under:** the rules, our certificate and the peer's. While those are
  unchanged a hit skips even the address checks, since it proves that the same addresses passed them. Otherwise the flow
  is judged again in the direction that opened it. One mechanism serves a reload and a peer's new certificate.
- **The bound is 524,288 flows, 32 MiB.** Each of 64 shards grows and shrinks alone, and an idle firewall is under
  4 KiB. A key has two buckets of eight to choose from, so evictions begin at about 70% of the bound.
- **A flood evicts its own flows.** The peer that holds most of the two buckets loses an entry, unanswered ones first.
  Nearest-to-expiry alone would let a TCP flood push out every UDP flow, whose timeout is shorter.

| Case | Time |
|---|---|
| Known flow, 1 rule and 200 rules | 16 and 18 ns |
| Known flows in rotation, 1,024 and 262,144 | 21 and 183 ns |
| Refused packet, 1 rule and 200 single-port rules | 60 and 87 ns |
| New flow that evicts another from a full table | 1.2 µs |

## Ended connections

That last claim held only for a flood that nobody answers. A peer's ordinary short connections are answered, keep their entries for 12 minutes, and so
evicted its UDP flows, which keep theirs for 3. In a test, connections that had ended pushed out 500 live UDP flows of 500, and 1,153 idle TCP connections of 1,500.

| Option | |
|---|---|
| Delete an entry at FIN or RST, or shorten its timeout | Changes verdicts from Nebula's, and a stray reset would cut a live connection |
| Evict the least recently used | Loses the quiet flows, such as an idle ssh, to connections that ended a moment ago |
| **Note a FIN each way, or a reset, and evict those first** | 0 and 0 lost. Verdicts are unchanged, and such an eviction is no overflow |
| **Then charge the protocol that the peer has most of** | For connections whose end is never seen: 100 UDP flows of 100 lost without it, and 0 with it |

SYN, FIN and RST now take the shard's lock. Other packets of a known flow still write nothing.

## Many rules

Rules were indexed by single port alone, so a refused packet was compared with every rule for its port, and every range. A cache of refusals would
not help against a port scan, and one more index, by host, would leave groups, networks and CAs as they were. The rules are now a tree, with a level for each field.

| A refused packet, with 10,000 rules that differ in | Scan | Tree | Tree, with 1 rule |
|---|---|---|---|
| `host` | 57 µs | 0.27 µs | 0.27 µs |
| `groups` | 107 | 0.28 | 0.29 |
| `cidr` | 59 | 0.38 | 0.31 |
| `local_cidr` | 109 | 0.33 | 0.35 |
| `ca_name` | 24 | 0.22 | 0.18 |
| A range of ports | 22 | 0.32 | 0.28 |

The tree's figures (`BenchmarkRefused`) are from a busier moment than the scan's, when a known flow took 43 ns instead of 23.

## Where it differs from Nebula 1.11, on purpose

- An entry belongs to one peer, known by its name and first address. A reply may return through another gateway to the same
  network, but only one through which the rules would have let the flow be opened (see [roles.md](roles.md)). Nebula admits any.
- A peer whose new certificate no longer matches the rule loses its flows. Nebula keeps them until a reload.
- A flow ends within a second of its timeout. Nebula's expiry is lazy.
- A gateway is chosen by addresses as well as ports, so traffic with no ports spreads too.
- `drop_local_broadcast` leaves the second address of a /31 alone.

## Checking it against the real thing

`TestFirewallDifferential` sends about 11,000 packets through 60 generated rule sets, and compares every byte that
leaves every TUN device. Nebula 1.11.1 agreed with this package on 6 seeds of 6. Twelve faults were planted, such as a
range that excludes its end, an entry that is not judged again, and SCTP taken for an extension header. The
differential test caught all twelve, by the tenth rule set at the latest, and so did the unit tests.

We had believed that Nebula skips at most 8 IPv6 extension headers. It has no limit, so neither do we, and the test sends
chains of 10. Two oddities are copied: `port: fragment` never covers ICMP, and the first four bytes of any other IPv4
protocol count as ports.

## The checksum

Three loops in pure Go, on 1,408 bytes, best of three: one carry chain 48 ns; high and low halves summed apart with no
carries, 54 ns; two independent carry chains of 64 bytes each, 35 ns. The last is in use.
