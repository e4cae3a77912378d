# A lab case for each goal

**Problem.** The goals for lossy paths, single connections, NATs, large fleets and 100 Gbit/s came from trials and testers' scripts, each with a rig of its own, outside the repository.
A change could not be timed against the release on them, and most checked no bytes.

**Decision.** Each goal is a case of `lanelab bench` or an event of `lanelab crowd`. A case was accepted once it showed the weakness that the script had found, and something else could fill its network.

## Baselines

These are of da8302b's plain build, **one run each, on 4 cores of a shared machine** whose load average was 40 or more on 32. Shares of slow paths hold up under that.
Figures that depend on CPU do not: a pinged hub took about twice the CPU that the trial had seen. Measure again before comparing.

| Case | Figure | da8302b | The trial or script | The rig's check |
|---|---|---|---|---|
| `loss10`, `loss40` | % of capacity | 40, 12 | 37, 16 | The ideal with BBR: 98, 97 |
| `loss40-both` | | 13 | | The ideal: 13 |
| `shallow` | | 19, 40 in two runs | 58 to 74 | The ideal: 47, 59. With BBR: 97 |
| `main-wan` | | 29 | 34 to 84 | The ideal with BBR: 87, and **90% overdue**. It needs more cores |
| `spread-warm` | | 36 | 30 to 61 | The ideal: 97 |
| `files80` | | 49, 48 | 57 | No tunnel: 42 |
| `recovery` | s to 95% | 27, 28, 28, 4.8 | 27 | The ideal: 3.8, which is TCP's timer |
| `throttled` | s under 95% | 6.5 | 38, by chance | Unthrottled: 1.0 |
| `loss10-calls`, `lone-calls` | p90 ms over idle | 4.0, 0 | | The ideal: 0, 0 |
| `lone-dead` | stall ms | 568 | | |
| `stock-loss` | Gbit/s | 0.65 | 0.67 | No tunnel: 10.8. The peer was 1.11.1; name one with offloads by `--nebula` |
| `conns/1/`: `1ms`, `10ms`, `jitter`, `cross`, `flow-cap` | % of one link | 12 each | 12 | The link is full |
| `unequal`, `loss`, `policers` | | 20, 4.5, 12 | 20, 5, 11 | Full, full, 89% |
| `40ms`, `80ms`, `spread` | | 17, 25, 17 | | TCP's 4 MiB fill 72, 37 and 70% of it |
| `main` | | 12.5 | | It carries 19.0 Gbit/s |
| `conns/2/10ms`, `conns/3/10ms` | | 24, 36 | 24, 36 | Full |
| `relay2`, `relay60` | % of capacity | 12, 12 | 12 | The ideal, on one hop: 100, 100 |
| `nats-mixed`, `nats-random`, `nats-init` | | 12, 12, 0 | 12, 12, no tunnel | |
| `nat-download` | % of no NAT | 40, 45, 40 | 40 | With no NAT: 84 to 91% of capacity |
| `nat-gateway` | % of capacity | 57 | 63 to 72 | 7% overdue |
| `nat-sessions`; `nat-sessions-light` | In all, to one port | 46, 34; 5, 4 | 54, 35 | |
| `nat-start` | p50 ms | 87 to 334 | 1,300 | Nebula 1.11.1: 334 |
| `relay-pings` | Control datagrams | 13.4 | 12 | |
| `relay-dead` | TCP stall ms | 861 | 18,000 behind NATs, in 3 runs of 5 | |
| `busy/N/open`, for 16, 100, 300 | Gbit/CPU-s | 4.7, 2.1, 1.4 | 10, 6 to 7, 1.6 to 2.0 | No tunnel: 19 to 21 Gbit/s |
| `busy/300/shaped` | | 0.75 | 1.0 | No tunnel fills it |
| `busy/1000/open` | | 0.02 | | Every byte was right, but 1,000 daemons on two cores measure nothing |
| `fabric100` | Gbit/s | 12.4 | 37 to 67 on 32 cores | The ideal: 46, all that 4 cores carry. On two such paths: 99% |
| `unshaped32` | | 11.6 | | No tunnel: 60 |
| `gateway-flows` | Connections/s; p99 | 2,500; 3.8 s | 3,000 to 7,000; 3 to 9 s | Not checked: the load's own two cores may be a limit too |

**The release already misses the goal that others keep 80% of an equal share.** The trial had one transfer leave a plain one more than half of a 20 ms queue's link. Here it leaves it a fifth to a third. The cause was not traced.

| `share/`: what the others keep, in % of equal (with no tunnel) | `1v1` | `4v4` | `8v1` | `late` |
|---|---|---|---|---|
| `100ms` | 89 (104) | 82 (106) | 84 (81) | 141 (157) |
| `20ms` | **43** (117) | **63** (106) | **53** (106) | 108 (100) |
| `2ms` | **62** (90) | **74** (100) | **57** (107) | 97 (103) |
| `policer` | 95 (106) | 94 (103) | 94 (105) | 105 (103) |

In the crowd, the hub had two cores and the peers two. The peers were the source of the day, a little after da8302b. A star marks an event in which they ran late, which says little about the hub.

| `crowd` | Server | Gateway | Lighthouse | Relay | Relay | Server | Server |
|---|---|---|---|---|---|---|---|
| Peers | 1,000 | 1,000 | 1,000 | 300 | 1,000 | 3,000 | 10,000 |
| All up, s | 0.9 | 1.2 | 2.3* | 0.8 | 3.3* | 2.0*, 5.6* | 18* to 50* |
| After a crash, s | 1.9 | 2.8 | 3.0 | | 5.5* | 11*, 12* | |
| Pinged, % of a core | 43 | 50 | 49 | 27 | 142* | 54, 148 | 154 to 165* |
| MB | 78 | 80 | 79 | 49 | 105 | 155, 166 | 504 to 999 |
| A path dies: flows silent for over 3 s | 0 | 0 | 0 | 0 | 90* | 0, 201* | 2,364* |
| A tenth more join, s | 0.4 | 0.3* | 3.5* | | 2.6 | 4.2*, 3.2* | |
| `upgrade` stops traffic, s | 0.12 | | | | | 0.28, 0.51 | |
| Control delay at a route change, s | 0.04 | | | | | 0.12 | |

The relay of 1,000 took 38% of a core with `--stock-peers`, so its load is Laneway's probes, and not the pings. Two busy cores cannot play 10,000 peers: half of their time was the router's softirq.

## Options, and wrong guesses

- **Downloads into a NAT first showed nothing**: 93% of the rate with no NAT. The lab opened its eight connections at once, and four flows that begin together open lanes early. iperf3 opens them in turn and then starts all. Doing the same gave the script's 40%.
- **A head start for the other host's TCP** flattered every subject. In a 100 ms queue, one CUBIC transfer that began 4 s early kept 4.4 times its share against eight more with no tunnel at all. They now start together. `late` keeps the head start, which is its point, so read it beside `bare`.
- **Throttling a path** would have been simpler than throttling a flow. But a carrier's throttle stays with the port pair and spares all others on that path, so the case uses a conntrack byte count.
- **A process for each of the crowd's peers** is what `storm` does, and ends at about 1,000. The trial had a process for each core, and patched the plane to share one read buffer. Goroutines in `lanelab` need no protocol between processes, and no patch: the buffers are 5 GB of address space, mostly untouched.
- **An equal turn for each socket** made the crowd feed its own lateness. A backlog formed on the listen port alone, while pool ports answered at once, which looks like one bad path. After a lighthouse's crash 1,000 peers had not settled in 60 s.
  With every socket read to the end before any timer, they settled in 3 s, and a relay's arrival took 3.3 s in place of 26. The machine's load varied between those runs. The gateway's column, the first run of 3,000 and the ends of the ranges for 10,000 are from before this change.
- **50,000 held TCP connections** need 100,000 descriptors, and a process here may have 20,000. `gateway-flows` holds UDP flows between 448 sockets. They fill the same flow tables, but keep no TCP tails.

## Not reproduced

- A host behind a NAT was said to take 1.3 s from its start until it answers. It took about 0.3 s, with either kind of NAT, and whether the call began at its launch or once its device was up. Nebula took 2.2 s with random ports or the earlier call.
- `relay-dead` has no NATs and one pair, so it needs many seeds to meet a slow failover.
- `busy/` counted no failovers at the server, where the trial had 1 to 13.
- A slow Nebula hub has no new case. `lanelab storm --stock-hub --hub-quota 0.1 --peers 300`, with and without `--stock 1`, measures that.
