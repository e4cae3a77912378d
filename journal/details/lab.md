# The lab's method at 0.2.0

This adds to [the manual](../../docs/lab.md). [The lab](../lab.md) and [a realistic lab](../realistic-lab.md) say why it is built so.

## Bench

| Cases | Network |
|---|---|
| `plain`, `jitter`, `cross`, `wan40`, `wan80`, `wide`, `reroute`, `policers`, `both`, `cold-plain`, `warm`, `udp`, `calls`, `callers*`, `fat40`, `files40`, `settling`, `fairness`, `clients`, `lossy`, `dead`, `dead-stock` | Plain links of 25 to 200 Mbit/s |
| `loss*`, `shallow`, `spread-warm`, `files80`, `recovery`, `throttled`, `lone-*` | Plain links that TCP alone does not fill, or whose rate changes |
| `conns/N/NETWORK` | One to three transfers on eight paths, against one link of their total rate |
| `share/QUEUE/MIX` | One bottleneck, shared with plain TCP or with another host's tunnel |
| `relay2`, `relay60`, `relay-pings`, `relay-dead`, `nat*` | A client downloads from a server through a relay or NATs, on plain links. It opens its connections in turn, as iperf3 does |
| `busy/CLIENTS/NETWORK` | A server on two cores of its own, and a daemon for each client. Allow those a core for every ten, or they are the limit |
| `random` | Plain links drawn from the seed |
| `trunk*`, `slow-paths`, `leaf-*`, `farm`, `night60` | Many pairs on one fabric |
| `nics-*`, `nic-*`, `capped` | Hosts with several links, or a rate cap |
| `main`, its variants, `fabric100`, `pauses`, `udp-2mpps` | Clean paths of 2.5 Gbit/s and more |
| `single`, `unshaped8` and the rest | Clean paths with no limit, so the daemon is the limit |

| `--binary` | Runs |
|---|---|
| `NAME=PATH` | That file |
| `laneway` | A build of this source tree |
| `stock`, `1.9.5`, `1.10.3`, `1.11.1` | That Nebula release, built into the user's cache directory on first use. `stock` is 1.11.1 |
| `1.6.1` | Debian 12's `nebula` package |
| `bare` | No tunnel |
| `ideal` | No tunnel, with each flow on the best path |

How a trial runs:

- It gets a fresh lab and fresh daemons. For each seed the binaries take turns, and the first turn rotates.
- Hosts have Linux's default settings, with TCP buffers of up to 4 MiB for sending and 32 MiB for receiving. A case that departs from
  them prints a line that starts "not the defaults". `net.core` settings belong to the whole machine, and the lab leaves them alone.
- TCP uses CUBIC, or BBR with `--tcp bbr`. The TUN's MTU is 1440 on an underlay of 1500 (1420 over IPv6).
- Laneway runs untuned. Any other binary gets `routines: 8`, 16 MiB socket buffers, `tun.tx_queue: 5000`, and a `tun.cpu_affinity` that
  keeps the two ends on different cores. `--set [NAME:]KEY=VALUE` overrides any key.
- Traffic starts on an idle tunnel, made by one ping. Only `cold`, `cold-plain` and `first-static` start with no tunnel. In `nats-*`, a pair that gets none scores 0.
- Most cases on plain links run for 12 s and count from the third. `--seconds` scales both.
- Every TCP byte is checked and every UDP datagram is numbered. A trial that fails a check is listed, and the exit status is 1.
  Reordering is counted for every binary, and fails only Laneway and the bare network.

### Figures

A cell is the median over the seeds, and the range. From 20 seeds on, shares also show the 5th percentile.

| Figure | Meaning |
|---|---|
| Gbit/s | Payload that the receiver read during the trial, after any warm-up |
| % of capacity | Of the paths' summed rate, less cross traffic, × 1388/1514, the payload's share of a full Nebula frame: 18.3 Gbit/s for 8 × 2.5. Lighter framing can pass 100%: with no tunnel, full paths show as 104% |
| % of ideal, % of bare | Gbit/s over that subject's on the same seed. Laneway is compared with every subject that is not Laneway |
| % of one link | Gbit/s over that with no tunnel on one link that has the paths' total rate and mean delay, and no loss or cap. TCP's buffers are the same |
| % of no NAT | Gbit/s over the same binary's with the NAT taken away |
| others, ours: % of equal | What each transfer of the other host, or of the subject's, had of an equal share of the wire. In `late`, the others came first |
| Gbit/CPU-s | Payload over the user and system time of all the daemons. In `busy/`, of the server's alone |
| daemons' cores, busy cores | That time over the trial's length; and all the CPUs that were not idle, with the router and the applications |
| starved s | The longest time in which a transfer, averaged over 500 ms, had under a third of the least share that the best placement gives |
| % probes | Datagrams of any type but data, as a share of the rate of the path or link on which it was greatest |
| moves, most of a lane | Moves that the sender's status listed after the warm-up: in all, and of one lane |
| ms to 80%, ms to 95% | From the first connection attempt, the change of routes or the paths' return, to the end of the first 20 ms, or 200 ms, in which the paths carried that share of their rate. If they never did, the time left in the trial |
| s under 95% | The longest time in which the transfer, averaged over 500 ms, had under 95% of one path. BBR's own dips make that about 1 s |
| stall ms | The longest time in which any one flow received nothing. The path or link comes back when the trial ends, which caps it |
| p50, p99 µs; p90 ms over idle | Round trips of calls on the worst of four connections; the same less what it was before the transfers began |
| % resent | Segments that TCP sent again, as a share of all that it sent |
| median skew ms | The gap in delay between the quickest and slowest loaded path |
| thousand queries/s | Right answers from the lighthouse. Each query also makes it send a punch notice, which `punches each` counts |
| Gbit/s in, out | Toward the machine behind a gateway, and from it. In `relay`, `gateway` and their `-stock` variants, Gbit/CPU-s counts that host's daemon alone |
| p50, worst ms | In the `first-` cases, from sending one datagram to a peer with no tunnel until it arrives |
| offered/s, answered/s | Small exchanges in `gateway-flows`. Fewer connections are offered while 4,000 are unanswered |
| % overdue | Packets that the lab itself delivered over 1 ms late. Above about 2%, the machine was busy and added jitter of its own |

### The ideal

The ideal runs the same flows with no tunnel, from source ports that hash onto chosen paths in both directions. Each flow takes the
widest free path, and once none is free, the path that has most for one more flow. Small calls take a free path if there is one.

- Its goodput is multiplied by 1388/1448, so it pays for Nebula's framing. `bare` does not pay: on paths that both fill, a tunnel with
  that framing shows 96% of bare.
- It is real TCP, so it falls short of capacity where TCP does, and it varies from run to run. Read `% of capacity` beside it.
- In `reroute` its routes do not change. It has no row where a path or link dies, on hosts with several links, or in `zipf`.

### Farms

These cases share one fabric among many pairs, and count seconds 4 to 12. On a *trunk* each path has one queue. On a *leaf and spine* fabric it has one from each sender's leaf and one to each receiver's.
`go run ./experiments/simbench` runs the same farms from the same seeds in the simulation, and also `night` and `night-half`, with 900 hosts.

| `farm` draws | Range |
|---|---|
| Fabric | A trunk, or up to 5 leaves. 4 to 16 paths of 20 to 100 Mbit/s, and in half one is degraded to a half to an eighth |
| Round trip, queue, jitter | 0.2 to 80 ms, 10 to 50 ms, up to 1 ms |
| Hosts | 1 to 6 servers, chosen by Zipf's law. Clients have 1 to 8 connections each, for 0.7 to 2.5 a path. None, a tenth or 30% run Nebula |
| Connections | CUBIC or BBR. None, half or all last. The others fetch one file after another, each taking a path 0.5 to 10 s |

A pair with a Nebula host stays on the path of its one tunnel, in the ideal and with no tunnel too. The lab's ideal places each flow as it begins. The simulation's also moves flows whenever one begins or ends.

### Drawn networks

`random` draws these from the seed, evenly on a logarithmic scale. The table ends with the seed and network of each subject's worst share.

| | Range |
|---|---|
| Paths | 2 to 32, of 20 to 400 Mbit/s each and at most 1 Gbit/s in all. In a third of networks they differ by up to 4 to 1 |
| Round trip | 0.1 to 80 ms. In half, paths differ by up to 2 to 1 |
| Jitter | In two thirds, up to 0.05 to 3 ms each way |
| Queue | 5 to 100 ms. In a sixth, a policer with a bucket of that depth |
| Cross traffic | In half, 0 to 40% of each path |
| Transfers | 0.5 to 2.5 a path, from 2 to 48, with CUBIC or BBR. In a sixth, some also run the other way |

### On several machines

A machine needs 8 cores, root and the binaries, but no Go and no network. A seed of `random` takes 45 s for three subjects.

```sh
CGO_ENABLED=0 go build -o . ./cmd/lanelab ./cmd/laneway      # then copy both
sudo ./lanelab bench random -b l=./laneway -b bare -b ideal --seed 1000 --seeds 10 --json > a.json
sudo ./lanelab bench random -b l=./laneway -b bare -b ideal --seed 1010 --seeds 10 --json > b.json
./lanelab bench --merge a.json b.json
```

`--nebula PATH` gives the peer for cases that need a Nebula.

## Chaos

Four Laneway hosts and three Nebulas exchange numbered UDP and checked TCP over 8 paths of 50 Mbit/s, by IPv4 and IPv6. `--real-clients` adds curl, rsync and iperf3.
The first host is the lighthouse and relay. The last two Laneway hosts are behind NATs, one of them with random ports, so their own pair is relayed.
With `--light`, each pair has only 4 or 20 datagrams a second: one way, both ways, or for 6 s at a time with 16 s of silence between. The NATs then forget a session after 15 s.

The paths are plain links with jitter and cross traffic. `--round-trip 0` makes them clean, which is far cheaper: a fleet then takes about 4 cores. All the groups of faults but `waves` run together by default.

| `--faults` | What happens |
|---|---|
| `paths` | Every 4 to 5 s one path is blackholed either way or both, loses 30%, drops large packets, flaps slowly or quickly, reorders and duplicates, or grows 40 ms longer; or the routes change. Two faults may overlap |
| `waves` | In place of `paths`: every 4 to 5 s more paths are blackholed, until half are. They return together, and 1 to 2 s later it begins again |
| `hosts` | A host other than the first is killed, paused or cut off for up to 4 s. A second fleet, the *control*, runs only Nebula under the same load and outages |
| `links` | Laneway hosts with no NAT have two links. One fails silently, loses its carrier or loses its addresses |
| `upgrades` | A Laneway host hands over to a new process |

The verdicts come from the record alone. In every pair with a Laneway host, a run fails if:

| Promise | The record shows |
|---|---|
| Once | A datagram that came twice, damaged or from another sender |
| In order | A datagram out of order or, between Laneway hosts, TCP data that left a TUN device out of order. Left out are Nebula's own backlog at a handshake and, at a Nebula receiver, times when the routes changed or the pair's own path reordered |
| Older peers | Nebula was sent bytes that Nebula would not send, or two tunnels at once |
| 3 s | Any flow or real client received nothing for over 3 s, or a transfer was wrong or short |
| | A UDP flow still lost over 15% of its datagrams, from 3 s into a fault. If the pair's data kept off every fault, what it lost as its own path's queue overflowed is left out, and with Nebula all of it |
| | After an outage, a wait from its end of over 3 s and over the control's longest, or for TCP twice that. Only a connection that starts while its daemon is down may fail |
| No orphans | A table that does not empty once the tunnels are closed |
| Transparent | A packet that came out of a TUN device more often than any went into one, but for a router's ICMP errors |

A stall is printed with the times at which its segments were lost. `--logs` keeps each daemon's log, with every move. A starved machine makes stalls of its own.

## Crowd

One real daemon, the *hub*, runs on two cores. Its peers run inside `lanelab` on the other cores, each with its own certificate and addresses, and ping once a second over 8 unshaped paths.
A second daemon, the *witness*, takes 20 Mbit/s of TCP and 100 datagrams a second from the hub, except in `pinged`, `idle`, `crash` and `churn`. `--help` lists the events.

The exit status is 1 if a packet came twice, out of order, damaged or to the wrong peer, if a running flow was silent for over 3 s, if a peer was never answered, or if the hub kept anything of a closed tunnel.

| Figure | Meaning |
|---|---|
| s until half up, all up | From the peers' start, or the hub's after a crash, until they have had a reply |
| s until settled | Until a moment at which every flow has the reply to a ping of the last 1.5 s |
| s longest silence, silent over 3 s | The longest time between a flow's replies, which is 1 s if none is lost; the flows for which it passed 3.1 s |
| s TCP stall, s UDP gap | The witness's longest. In `upgrade`, that is the pause |
| s control delay | The longest that the hub took to refuse a `laneway ping` of its own address, which waits for its control plane |
| % of a core, MB, tunnels | The hub's CPU during the event, and its memory and tunnels at the end |
| % crowd busy, s crowd lag | The load on the busiest of the peers' threads, and the longest that their work waited. From 0.5 s the result is marked as late |

- The peers are the code that `lanelab` was built from, whatever the hub runs. With `--stock-peers` they are that code with Laneway's extensions off, and not Nebula.
- They have no TCP. In `join` they pull over UDP, 20 datagrams at a time.
- They do the same work as the hub, and their cores also run the router. Give them at least eight cores for 10,000. They take about 3 GB.

## The network

The router hashes each 5-tuple onto one of N paths, so the two directions of a connection are hashed separately. All hosts share the
paths. `Forward` runs from a host added earlier to one added later. The seed is fresh and printed. To repeat it, use `--seed`, or
`LANELAB_SEED` for tests. Daemons and TCP pick their own ports, so a seed repeats the network but not who collides.

### Plain and clean paths

| | Plain (`Options.Plain`) | Clean |
|---|---|---|
| Queued, dropped and delayed | Each datagram | Each super-packet |
| Bucket | 2 frames | 1 ms, and from 100 Mbit/s at least 80 KiB |
| A policer's bucket | `Queue` | 5 ms, and at least 80 KiB |
| At the receiver | GRO joins what arrives together, within 100 µs | Super-packets arrive whole |
| Use it for | Path control | The data path's speed, and tests with many hosts |

Only `Reorder`, `Late`, `Classes` and a `Rehash` reorder a 5-tuple. Fragments follow their datagram's ports.

The router sends ICMP, at the kernel's default rate limits. `Link.SetRouterMTU` narrows the hop toward a host. On a plain link, an
IPv4 TTL of 2 expires on the path itself, and the answer comes from 198.18.*direction*.*path*.

`FlowCap` has 1,024 shapers, which tuples share by hash.

### Hosts with several links

A host has up to four links, `eth0` to `eth3`, each with an address of both families. Any address reaches any other through the router.
Peers' configs name only the first link.

| Choice | Effect |
|---|---|
| `Metrics` | A default route for each link. The first link's win, whatever the source address |
| `SourceRules` | The same, and a rule for each address that picks its own link |
| `ECMP` | One default route over all the links |
| `EqualMetrics` | The links' routes have one metric |
| `OneSubnet`, `OwnSubnets` | All links are in the first one's subnet, or each is in its own. With neither, there are no subnet routes |
| `Filtered` | The router drops IPv4 that comes over the link from another link's address |
| `Fail(Silent)` | Packets vanish both ways, and the host sees no change |
| `Fail(NoCarrier)` | The device loses its carrier. Its routes stay, and the kernel still uses them |
| `Fail(NoAddress)` | The device loses its addresses and routes |

| Address of host *n*, from 1 | IPv4 | IPv6 |
|---|---|---|
| Underlay, or its NAT's | 10.0.0.*n* | fd10::*n* |
| Link *k*, from 1 | 10.*200+k*.0.*n* | fd10:*k*::*n* |
| Link *k* with `OneSubnet` | 10.0.*64k*.*n* | fd10::*k*:0:*n* |
| Overlay | 100.64.0.*n*/16 | fd42::*n*/64 |
| Behind a NAT | 192.168.0.*n* | fd92::*n* |
| LAN behind it | 172.16.*n−1*.0/24 | fd72:0:0:*n−1*::/64 |

## In a test

| To | Use |
|---|---|
| Break the network | `SetPath`, `Blackhole`, `Cut`, `Partition`, `Heal`, `Rehash`, a link's `Fail` and `SetRate` |
| Find a flow's path | `PathOf`, `BusiestPath`, `Counters`, a link's `Carried` |
| Put a host behind something | `AddHost` with a `NAT`, `SetFirewall`, `ChangeMappings`, `ChangeAddress` |
| Put something behind a host | `AddLANHost` |
| Work inside a host | `Do`, `Run`, `Spawn`, `Dial`, `Listen`, `Capture` |
| Disturb a daemon | `Kill`, `Stop`, `Pause`, `Restart`, `Swap`, or `Configure`, `Recertify` and `Trust`, then `Reload` |
| Confine or weigh a daemon | `Limits`, `Process().CPUTime`, `Process().RSS` |

## Where the lab differs from a network

- Plain links, delay, jitter, loss, reordering, duplication and size limits pass through the lab's own process, so a starved machine
  adds delay, which `% overdue` shows. Rates and drops stay exact, because the kernel stamps each packet's arrival.
- A plain link delivers every 100 µs. Above 120 Mbit/s that is more than one full datagram at a time.
- `pauses` takes the CPUs with real-time threads, from everything on the machine. Unlike a hypervisor's pauses, these let interrupts
  through, and the scheduler can move threads away from them.
- Each hop queues on a CPU picked by the flow's hash, which makes an idle round trip about 150 µs. Those queues hold
  `net.core.netdev_max_backlog` packets and belong to the whole machine. `/proc/net/softnet_stat` counts their drops.
- A socket that does not choose its congestion control gets the machine's default.
- Bare CUBIC gets about 15% of clean policed paths, because with so short a round trip it loses whole windows and waits for its timer.
