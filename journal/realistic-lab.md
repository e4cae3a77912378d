# A lab that looks like a network

It follows [the lab's network](lab.md), whose delay line it replaces. Figures are from a 32-vCPU VM that was compiling and testing
other things, at load averages of 20 to 300. They are one or two runs each unless stated, and show sizes, not rankings.

## The problem

Path control reached 102% in the lab and 36 to 87% on anything with jitter or a round trip. The lab's paths passed 64 KiB
super-packets whole through a bucket of 80 KiB, with no jitter and nobody else on them, and every host had a `tcp_wmem` of 64 MiB. There was
also no yardstick: "% of capacity" blames the tunnel for whatever TCP itself cannot do.

## Defaults

A new namespace copies `tcp_rmem` and `tcp_wmem` from the machine, so the lab writes the stock values (4 MiB and 32 MiB) and does not
just leave them. This machine's were those already. Kernels before about 6.16 end `tcp_rmem` at 6 MiB; the send limit is the tighter in both.
`tcp_no_metrics_save=1` went too. Its `netdev_max_backlog` is 16,384 and not the stock 1,000, and a namespace cannot change that.
Only `skew` (2.5 Gbit/s × 40 ms is 12.5 MB) and `single-tuned` keep large buffers.

## The plain link

| Option | Outcome |
|---|---|
| A kernel TBF with a small bucket, then the old delay line | Not built. The line would read and write every datagram, which was measured before at 120,000 a second on a path, with two goroutines for each of up to 64 lines. This kernel has no qdisc for ECN, priorities or delay |
| Real hosts as cross traffic | Not built. They cost as much CPU as the measured flows, no seed repeats them, and the ideal would not know a path's spare rate. The price: the lab has no cross traffic that backs off |
| **The queue as arithmetic, in the delay line** | Chosen. The line reads a super-packet whole and works out when each segment would have left. Drops, marks, a priority class and others' bursts are a few lines each, and the bursts are never sent |

Three things make it cheap and exact:

- The eBPF program writes the arrival time into the source MAC address. A late reader then delays packets but neither loses rate nor sees a false burst.
- A few threads serve all lines, in rounds at least 100 µs apart. Segments of one frame that fall due in a round are written as one
  super-packet, which the last link cuts up and the host's real GRO joins. TCP's super-packets are now cut by the line too.
- Nothing is stored for a dropped segment.

None of the three was measured alone. Together, 8 CUBIC flows on 8 links with a round trip of 5 ms, all held to 8 cores:

| Summed rate | The ideal: share of capacity, cores | With two daemons at 70a696f |
|---|---|---|
| 0.8 Gbit/s | 100%, 4.0 | 99.9%, 5.4 |
| 1.6 | 100%, 4.4 | 101%, 5.5 |
| 3.2 | 100%, 4.6 | 102%, 5.6 |
| 8 | 100%, 5.1 | not run |

The guess was a limit near 2 Gbit/s, and `random` was bounded at 1 Gbit/s for that reason. It was wrong: the cost is in wake-ups, which
the rounds bound, and hardly in bytes. In a profile, task switches, wake-ups and interrupts between CPUs were a third of it. What is lost at high
rates is fidelity, since a round of a 1 Gbit/s link holds 8 datagrams. Longer rounds would be cheaper, but would blur a round trip of 0.1 ms.

## A busy machine is a network with jitter

With other work on the machine, `fairness` at 70a696f ranged from 17% to 98% of capacity while the ideal stayed above 96%. That looked like a bug in the lab. No
queue showed unexplained drops; the daemon was reacting to delay that the starved lab added. So the bench now reports `% overdue`.

| Tried, to keep the lines on time | Result |
|---|---|
| Nice −20 | No clear effect on lateness. Autogroups make it count only within one session, where it takes CPU from the daemons. `skew`, medians of 8: 14.7 Gbit/s with it, 15.1 without, 15.2 with the old line. Before it was removed, the new line lost 8 of 9 pairs to the old. Removed |
| `SCHED_FIFO` | 0.1 to 0.4% overdue against 0.7 to 2.0%, 4 runs each. Not kept: Go's runtime spins on other threads, which on 2 cores could be a long stall in a test |
| `GOMAXPROCS=200` | No difference |

## The ideal

It picks source ports until the flow hashes onto its path both ways, so the router needs no special rule, and 1 port in 1,024 fits at 32 paths.
Its goodput is scaled by 1388/1448 to charge it Nebula's framing. No tunnel is left unscaled, since that is what a user gives up.

**The ideal is not 100% of capacity.** It got 99 to 100% with jitter and on 32 paths, 92% both ways, 69 to 95% in `wan40`, and **49 to 50% in `wan80`**
(59% on clean paths). There CUBIC leaves slow start at about half the path's window, as a 12 ms queue overflows, and does not climb back in 12 s.
So a share of the ideal at 80 ms has a noisy divisor, and two flows on one path lose little. Use several seeds, and BBR as well.

## Do the cases show the known faults?

Commit 70a696f, as a share of capacity unless stated. "Known" was measured before this lab existed, on other rigs.

| Case | Known | Here |
|---|---|---|
| `jitter` | 54–87% | 50–85%, with no moves |
| `wan40` | 36–78% | 25–40%; 97% with BBR |
| `random`, of the ideal | median 75%, worst 40%, on up to 12 paths | 36, 54, 83 and 98%, the first two on over 20 paths |
| `pauses` | 45–60%; no tunnel 76% | 68%; no tunnel 78%; the ideal 99.5% |
| `wide` | 28%; no tunnel 65% | 24%; no tunnel 68% |
| `reroute` | up to 20 s | 4 s, 6 s, and over 8 s |
| `policers`; `both` | 76%; 84% on clean paths | 57–69%; 52–70% |
| `cold-plain`; `warm` | seconds | 0.7–2.9 s; 0.2–1.3 s |
| `udp` | 15–21% lost | 2, 2 and 25%; the ideal 0 |
| `udp-2mpps` | up to 60% lost | 13%; the ideal 0.05% at most, all at its own sockets |
| `calls` | p90 15–18 ms | 19–28 ms over idle; the ideal under 2 |
| `settling`, `calls` | 57 moves | 0 to 74 |
| `clients` | 14.5% probes | 15–26% |
| `lossy` | 18–36% slower than Nebula | 11% slower |
| `dead`; `dead-stock`, UDP | 76 ms; 1 s | 92–121 ms; 307–542 ms |
| `nics-sender`, `nics-both` | 49% | 46–47%; a silent failure lasts to the trial's end |

`pauses` is a weak model. Real-time threads let interrupts through, and the scheduler sees them and moves work away, where a guest
cannot see its hypervisor's pauses. It is enough to put the daemon behind no tunnel.

## Several links

Each link is a port of the router, numbered 4 × host + link, so that "forward" still follows the hosts' order. Its rate is a TBF on
each end of the wire; the host's end pushes back on its sockets, as a card's queue does. Subnets are routes through the one
gateway, so there is no ARP, and the lab cannot show ARP flux between two cards on one segment.
