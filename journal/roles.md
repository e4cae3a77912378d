# Lighthouse, relay and gateway

The aim was twice Nebula 1.11.1's rate in each role, and a first packet that is no later. All figures are from
`lanelab bench CASE -b laneway -b stock`, on a 32-vCPU AMD EPYC VM that other work kept at a load of 60 to 190. Nebula had
`routines: 8` and 16 MiB buffers. The subjects took turns, so ratios mean more than rates, and a design that wins by using more
cores is understated. Each is the median of three trials of 1 or 2 s.

| Case | Laneway | Nebula | Ratio |
|---|---|---|---|
| `lighthouse`: 16 hosts, 16 queries outstanding each, thousands a second | 400 | 228 | 1.75, **a miss** |
| `lighthouse-wide`: 256 hosts, one each | 192 | 183 | 1.05, **a miss** |
| `relay`: one pair, all three hosts the subject, Gbit/s | 6.48 | 0.72 | 9 |
| `relay-stock`: 8 pairs of Nebula hosts | 3.81 | 2.78 | 1.4, **a miss** |
| `gateway`: both hosts the subject, in and out | 36.7, 43.6 | 0.95, 0.94 | 39, 46 |
| `gateway-stock`: 8 Nebula hosts, in and out | 5.00, 6.26 | 3.13, 3.12 | 1.6, **a miss**; 2.0 |
| `first-static`: ms, the middle of 15 new peers | 3.85 | 3.57 | 8% later, **a miss** |
| `first-lighthouse` | 3.44 | 4.00 | 14% sooner |

A second run, at a load of 110 to 190, gave 232 against 110 (2.1×) and 93 against 77 (1.2×) for the lighthouse cases, where Nebula
with its default of one routine made 35 and 22. Its first packets took 5.3 ms against 4.8, and 5.0 against 5.0, with ranges that overlap.
Laneway's worst first packet was later than Nebula's in three of the four comparisons.

Nebula hosts send each datagram alone, so a relay or gateway among them has little to batch. Per CPU-second the Laneway relay
carried 0.86 Gbit against 0.61 among them, and 4.2 among its own kind. In an earlier run with 4 Nebula hosts the gateways were
level (3.60 and 3.67), at about what 4 such hosts can send. We did not profile these two cases.

## The lighthouse

Couriers ([control-api.md](control-api.md)) had measured 3× Nebula. That was an untuned Nebula, with one thread. Rows below are
separate runs, so compare along each.

| Design | `lighthouse` | Nebula | `lighthouse-wide` | Nebula | What the profile showed |
|---|---|---|---|---|---|
| 4 couriers, a send for each message | 167 | 254 | 113 | 193 | 72% of the CPU in the couriers' sends |
| 8 couriers that join one host's messages in a segmented send | 261 | 248 | 137 | 193 | The control goroutine 89% busy |
| Answer on the thread that read the query | 54 | 192 | 26 | 120 | Not profiled: it used one core |
| **The same, with queries spread over the data sockets** | 400 | 228 | 192 | 183 | Wide: 76% in system calls, 4% in the answer |

The third row was a wrong guess about our own program: the socket filter sent everything but data and handshakes to one socket.

Now each thread has a `lighthouse.Clerk`, which reads the table under a read lock, and what one read of a socket causes for one
host leaves as one send. A query allocates nothing. Anything else, and a query on a new tunnel or from a new address, still goes
to the control goroutine, so that it is answered after the event that precedes it.

With one query for each host there is nothing to join. A query then costs a receive and two sends in either program, and in the lab
a send also pays for the router and the receiver. Laneway used more CPU for each (58 µs against 40). Spreading over 64 sockets
probably costs wake-ups that 8 do not, but we did not test that.

## The first packet

It took 4.2 ms against Nebula's 2.9 with a static address, yet only 2.8 through a lighthouse, which has more steps. So the cost
was in a daemon's first use of something. `GODEBUG=gctrace=1` showed a collection beside each responder's first handshake, set off
by a thread's 2 MB of read buffers. With `GOGC=off` the median fell from 5.6 to 3.6 ms. The buffers are now mapped outside the heap:
in one run 5.96 ms before, 3.16 after, and 3.11 for Nebula.

In one capture of each, both sent message 1 after 0.55 ms. A responder that had never seen a packet took 1.44 ms against 1.11,
and the rest 1.06 against 0.88.

## What the fleet tests found

Of about 100 scenarios with real daemons, these failed.

**A reply through the other gateway was refused.** Conntrack entries belong to one peer, and Nebula's to none.

| Option | Why not |
|---|---|
| No peer in the key of a forwarded flow | Not built. An entry remembers one certificate, so a flow with two gateways would take the lock at every turn, and eviction could not tell whose flood it was |
| **A second, shared entry** | Chosen. It is read only when a gateway has no entry of its own, so a known flow costs what it did |

The other gateway must hold the address in its certificate, and match the rule that opened the flow. So a flow with a host
of the overlay cannot be joined at all, even by a gateway to 0.0.0.0/0.

**A gateway lost its offloads.** The device's segment limit keeps a super-packet within one segmented send, but only local sockets
obey it. The kernel cut longer forwarded ones into single segments: 17,647 reads for 23,301 segments. A host whose certificate has
unsafe networks now sets no limit.

**A route wider than `tun.mtu` hung on a narrow path**, because probes were as long as `tun.mtu`. They now match the peer's widest route.

**A narrow path passed for a crowded one.** A pair that answers small probes and shows a queue is excused the loss of its large
ones. On two busy cores every pair shows a queue, and transfers hung for 16 s, or until the test gave up at 25. Now, when no full-size probe is answered
on any pair, the width is measured at once. The same tests had passed on 32 cores.

Two failures were Nebula's. Its default socket lost 38% of a load when the lab's delay released bursts, and none with 8 MiB (with [pacing](stock-pacing.md), the test passes on the default). And 1.9.5
never renewed a tunnel that it had answered under load. Its source skips the watch on a tunnel that has already sent, which would explain that.

## Counting packets

Nebula tries a better address every 1,000 packets, and asks the lighthouse again every 5,000. Laneway ignores both keys and goes by
time, which keeps counters off the data path. `TestDiscoveryMovesToAPreferredRange` adds a link after the tunnel is up, so it needs both.
