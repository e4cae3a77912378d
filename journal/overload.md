# When looking for a path is what blocks it

This design has been replaced: see [one model for paths](path-model.md), and then [crowds](crowds.md).

## The problem

The first drill with 900 hosts on 90 machines broke promise 4 in 531 places. The 60-host drill and every storm on one machine had passed.
The machines had 2 cores for 10 daemons, and a tunnelled network, and each could carry only 10,000 to 35,000 datagrams a second. When all
hosts pinged 30 servers at once, one machine with a lighthouse and a server stayed saturated for minutes. 886 of 896 hosts did not reach that server in the first 20 s.

A dead path and a long queue are both silent, and every timer had been tuned for the first. A silent peer was sent:

| By | In its first seconds |
|---|---|
| A lane's repair | About 300 full-size probes, each urgent one answered on up to 25 pairs |
| The watch on a stock peer | A test every 15 ms, and then 127 from other ports |
| A handshake | 128 copies from pool ports, each answered |

That is nothing from one host, and too much from 450. Round trips were also capped at 1 s, so a longer queue could never be learnt.

## Seeing it

The simulation had queues only on paths. `sim.Machine` adds one that all of a machine's datagrams wait in. With the drill's shape at a third of
its size (300 hosts, 10 servers, 120 µs a datagram), the fleet collapsed as it booted and never recovered. Rows are cumulative, one seed each.

| Design | Datagrams in the first 20 s of pings | Pairs that never met, of 2,960 | The longest queue |
|---|---|---|---|
| All stock, as a control | 122,000 | 0 | Gone in 5 s |
| Before | 2,100,000 | 1,211 | Full for the whole run |
| A host with many silent peers is frugal. Round trips are learnt up to 5 s | 826,000 | 416 | Full for the whole run |
| Lanes that no flow waits for are patient, and a pressed host gathers its echoes | 448,000 | 91 | Never under 2 s |
| A light link's first repair is narrow | 401,000 | 62 | Gone in 26 s |
| Lanes yield to base handshakes, and a frugal watch asks less often | 316,000 | 0 | Gone in 17 s |
| The last of a crowd stays spared, and lighthouses are asked again only once | 222,000 | 0 | Gone in 8 s |

## What was built

- **`mesh/ration`.** With more than five peers silent within 3 s, a host waits 0.3 to 1.5 s longer and sends a handful of probes. One real find lifts
  that, and one late answer restores it. Handshakes have a ration of their own, since hosts that cannot be found are common.
- **Effort follows the stake** (`lanes/effort.go`). A client sees only its one silent server, so no count of its own can warn it. Only a link with
  a transfer starts wide. One that has just woken waits 300 ms more, if nothing at all comes back.
- **Searches share a budget** (`lanes/purse.go`). Each link could spend 128 kB ahead, and each small file set off a search. A server of 100 clients sent
  6.8 MB of probes with 18 MB of files, and now sends 0.7.

Storms of 900 daemons, alternating with the commit before, three runs each: the last base came in 0.61–0.73 s against 0.72–0.83, and a restarted hub was sent
55 MB of probes against 258. `main` and `path-death` did not change, and `zipf` gave 90–95% against 86–91. The worst ping was 8–103 ms against 8–10;
in the two runs near 100 ms it had taken 30 and 42 ms before the storm. In six later runs with default settings it was 7–17 ms, where it had been 6–9, so the quicker bases seem to cost the ping a few milliseconds.

The price is 300 ms more for a path that died while its pair was idle, or while many peers are silent.

| Option | Verdict |
|---|---|
| One token bucket for all speculative datagrams | Not built. A burst large enough for seven dead paths, times 450 hosts, bounds nothing |
| Seats, so that only two peers are searched for at a time | Not built. It would have slowed a six-host fleet, whose peers all lose a path together |
| Believe a recv_error, and stop searching | Not built. Anyone could then slow a failover |
| A frugal host never searches wide | Built and dropped. Beside ten dead peers, seven dead paths stalled a flow for over 3 s in 17 seeds of 20. It now searches wide unless answers have come late: 0 of 300 |
| A narrow first repair that is not urgent | Built and dropped. The peer no longer watched its own side, and a SYN missed a flapping path in 30 seeds of 100 |

[A review](checks/review-overload-and-chase.md) then found that frugality did not end when it should. Dials now go on through the pool from one to the next, and are narrowed only
when over 16 are under way or answers have lately come late. A prompt answer halves a lagging round trip. Every row of its table is now no worse than before the ration.

The [closing check](checks/closing-check.md#the-miss) found one more. A stock watch learnt its round trip from answers that came after a search, so the end of a partition
looked like a queue, and the next failover took 680 ms in simulation, not 280. It no longer does: 300 ms, and no change in three seeds of the fleet's start.
In the last three variants of the 300-host simulation, 0, 0 and 5 of 670 pulls stalled for over 3 s, during a blackhole with the busiest server near its limit.

A narrow repair also had too few pairs for the rule that spots a deaf port, and a 100-daemon storm declared a lane dead. It now widens first.

## The drills

All had the same plan and faults, on fresh machines. Those had 2 cores unless stated.

| Run | Breaches of promise 4 | Worst | What it showed |
|---|---|---|---|
| 1 | 531 | Pairs that never met | The collapse. Also that Nebula 1.9.6 and older need four recv_errors, which we sent only for 20 s after a start: later connections waited for TCP's fourth retry |
| 2, with the ration | 18 | 4.3 s | A round trip measured in the storm still slowed a stock failover 43 s later. The lab's 31 raw sockets on each host were all woken by every ping |
| 3 | 409 | 68.6 s | The busiest server's machine had no idle time, and its daemon made about 20 tunnels a second for 35 s after the restart |
| 4, with the budget and the fix below | 38 | 5.2 s | None in a blackhole. All began in the 3 s after the site's restart, or in the second before the closing pings |
| 5, on 4 cores | 0 | | The machines and the code both changed, so it does not show which helped |
| 6, on 4 cores, after [the review's](checks/review-overload-and-chase.md) fixes | 0 | | |
| 7, the same code on 2 cores | 26 | 7.0 s | None in a blackhole. 15 were from one Nebula server, whose machine was saturated in steady load too. So the cores made the difference |

Run 3 was a real starvation. A turn of the control goroutine served every waiting live event and every due timer, and then one handshake
message or one finished job. With turns of tens of milliseconds, answers came after their askers had given up. That is inferred from the
rate and the code. A turn now serves 32 of each: 900 handshakes took 923 turns, and now take under 45.

### Wrong guesses

- That the clients' own count of silent peers would be enough. It barely helped, as most clients had one.
- That handshakes already had priority. They had it over lane handshakes, but not over lanes' probes and reports, which count as live.

## Not solved

- In run 4's bursts the servers' machines had no idle time, and pairs of stock hosts took as long to meet, 6.7 s. But on a lightly loaded
  machine five Laneway daemons used 33% of a core, and five Nebulas 23% with a server among them. On another, seven used 56% and three 14%, with a Laneway server. A light flow costs a report and a timer every 20 ms.
  Next: agree a slower beat for light links in the Hello.
- In the simulation, 90 hosts on machines of 2,500 datagrams a second still collapse. Queues at both ends add up to more than the 5 s that can be learnt.

## Drills 6 and 7 in full

These ran before the one path model replaced the ration.

900 hosts on 90 VMs in three sites, 2 to 40 ms apart, at MTU 1500, with `--lanes-always` and Nebula 1.6.1, 1.9.5 and 1.11.1. The network was itself
tunnelled, on the VMs' own cores, and their processors may differ by a factor of 2. Both runs are of commit f3b037d, with one plan.

| Cores for each 10 hosts | Files | Promises 1, 2, 3 and 5 | Promise 4 |
|---|---|---|---|
| 4 | 38,757 | Held, over 3.15 million numbered datagrams | Held, over 31,120 flows |
| 2 | 37,411 | Held | **Broken**: 26 of 30,053 flows stalled for 3.0 to 7.0 s |

None of those 26 met a dead path. In all but two, one end's machine was at most 15% idle. In each run about 280 connections
were not judged, and those on the dead path waited up to 12.4 s, as between two Nebulas. That commit did not check idle tunnels when a path died.

| Worst case, with 4 cores | Laneway pairs | Mixed pairs | Stock pairs |
|---|---|---|---|
| UDP silence, with a path dead for 10 s | 0.56 s | 0.70 s | 10.6 s |
| UDP silence, with a site cut off for 15 s | 15.9 s | 16.0 s | 16.2 s |
| UDP silence, with a site down for 5 s | 6.19 s | 6.19 s | 6.01 s |
| First answer after that restart | 1.44 s | 1.38 s | 1.11 s |
| First answer, when 27,747 pairs meet at once | 2.74 s | 5.17 s | 5.04 s |

The busiest hosts ended with 899 peers and 3,592 lanes, one of them in 83 MB.
