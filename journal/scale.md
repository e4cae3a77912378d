# Storms of 900 daemons

Most runs shared a 32-vCPU VM with other work, at load averages from 30 to 250. Two runs of one build could differ threefold, so
we trusted profiles and counters over times. [docs/scale.md](../docs/scale.md) has the last figures.

## The first bottleneck was the lab

The first storm took 2.5 s for bases and 4.1 s for lanes, with a worst ping of 261 ms. The hub's profile showed it using 0.9 of its
4 cores, and a ping beside the tunnel took 263 ms too. The lab was asking 900 peers for their status ten times a second.
Counting lanes from the hub's totals brought the next run to 1.1 s and 2.0 s. The bare ping still took 11 to 19 ms, queued behind
900 goroutines, and under 1 ms once it had a process of its own.

A restart of the peers also looked free at first. `punchy.respond` had made the hub test every peer 5 s after the previous storm, so
it had found them all before the clock started. The storm now waits for that, and reports how many peers were reached early.

## Repairing tunnels that had been replaced

After the peers restarted, bases took 3.9 s and the hub spent 13 s of CPU, against 4.5 s on their first arrival. Its control goroutine
ran for 2.5 s of 3, and 1.8 s of that was sending probes. Each old tunnel lives 2 s beside its replacement. Its messages went
unanswered, so it searched for a working path to a process that had gone. A tunnel that is not primary now repairs nothing.
A restart then cost the hub what an arrival did: 5.9 s and 6.1 s in the next run.

## A gigabyte of probes at a restarted hub

900 peers sent 993 MB of probes while their hub came back, and 8 declared a healthy path dead. A recv_error could have stopped
them, but it is unauthenticated, so anyone could then switch failover off. Instead a repair that hears nothing at all narrows: to one
lane after one silent round, and to 8 pairs after two.

| Repairs after silence | Probes | Paths wrongly declared dead, in a hub's and a lighthouse's restart |
|---|---|---|
| Always full width | 993 MB | 8 |
| Narrow, in one wave | 379 MB | 3 |
| Narrow, in two waves (kept) | 428 MB | 0 |

That is one run each. We kept two waves because with one, a peer that wakes in mid-wave answers the candidates and not the lane's own pair.

## A starved hub looks like a dead path

With 100 daemons on 2 busy cores, 7 peers still declared the base's path dead. We first blamed full queues. Printing the moves showed
that nearly all went from the hub's `listen.port` to one of its pool ports. So the thread that held that socket was probably waiting
for a core, while others served the pool. Six pairs to one port do not all hash onto a dead path by chance unless most paths are dead, so
a port that is silent on six, while other ports answer, now gets 800 ms. Since then seven such restarts, at 100 and 900 peers, have
moved nothing. The price is up to 800 ms more for a failover in which that pattern is real.

## Tried and dropped: handshake workers at nice 10

The aim was to protect the running transfer. Its worst second was 30% and 47% without, and 27%, 44%, 51% and 52% with. That is
within the noise, and a thread of low priority can hold up the collector's pause for all the others. Running the whole lab at
nice −10, to shut out the other work, made things worse: lanes took up to 7.4 s, and dozens were declared dead. We suspect that it
starved the kernel's softirq threads.

## Protecting the running transfer

A hub that opened 7,200 lanes in 1.1 s spent about two of its four cores on it, and the transfer wanted three. Its profile had 1.3 s of
lane key exchanges, 0.8 s of control and 0.6 s of collection. The target allows 5 s, so we spent some of it. One run each, as peers
arrive and then restart, with other work on the machine:

| Attempt | Last lane | Transfer's worst second | Worst ping, ms | Memory, MB |
|---|---|---|---|---|
| Before | 1.9, 1.7 s | 69, 89% | 87, 18 | 119, 174 |
| Lanes paced to 4,800 key operations a second, and send buffers grown in fewer steps | 3.5, 3.3 s | 75, 79% | 17, 17 | 131, 156 |
| Base handshakes take from that allowance (kept) | 3.6, 3.5 s | 103, 87% | 11, 11 | 128, 154 |
| The same with the collector off, to see its share | 3.5, 3.7 s | 79, 83% | 8.0, 6.3 | 350, 676 |
| With it on, and 10 Ps in place of 24, so fewer collector threads | 3.9, 4.2 s | 75, 89% | 20, 18 | 110, 134 |
| `GOGC` 33 in place of 50 | 3.9, 4.4 s | 103, 92% | 12, 18 | 106, 137 |

The last two were within the noise, and were dropped. The 103% was luck: on a quiet VM, alternating with the commit before, the worst
second went only from 49–56% to 53–72%. Memory after a restart went from 158–161 MB to 117–125, and lanes from 1.7–2.1 s to 3.7–3.8.

We had blamed the lanes, but with lanes off the transfer keeps 49 to 73%. So the bottleneck is now the 900 base handshakes, which take
0.6 s. Next: pace those too while a transfer runs, to about 1.5 s, and give the witness a process apart from the lab's 900 pingers.

## An idle hub

180 punches a second cost 1.4 to 2.2% of a core. Ours already left on a shared timer, but each that arrived woke a worker.
The socket group's sorting program now sends one-byte datagrams to a socket that no thread waits on, and the sweep empties it every 2 s: 0.42 to 0.48%.
A filter that drops them would be simpler, but the kernel would count each as a lost datagram.

## Starved peers, again

Two storms of about ten still had a lane declared dead, so we ran 500 peers on 6 cores and printed each survey before a failover.

| What the surveys showed | Change |
|---|---|
| No probe was answered at all, but a report on the base counted as proof that the peer was well, so eight idle lanes were retired | A repair also probes a lane that works, and retires nothing if all are silent |
| The listen port was silent and so was one pool port, so the rule for a silent port did not apply | Any silent port makes the whole repair wait |
| The listen port stayed silent for over 800 ms | The move now names that cause, and drains without loss. It still counts as a failover |

At first the last kind was left out of the failover count. A review found that this hid nine moves that the storm's check used to catch, and it was put back.

In three such overloaded runs the fleet had not settled after a minute. In the one that we examined, the hub was idle, and a lighthouse with 0.7 of a core spent
half of it sending probes, echoes and punches. An urgent probe makes its receiver check its own pairs, so two slow hosts can keep each other probing.
We tried letting an idle tunnel heed an urgent probe only every 10 s, and ask for no punch when nothing had answered. Four more overloaded
storms with that and four without all settled, so it showed no gain and was dropped. The runs on the quiet VM had it in.

## Not solved

- In two early storms the hub's sockets or queues dropped 43,000 and 66,000 datagrams, and the transfer fell to 5% and 9%. The cause is unknown.
- With 500 peers on 6 cores, a tunnel was lost twice in about twenty storms: a lighthouse's to a peer, and the hub's to the witness.

## The drill

Its first local run failed: a stock client's new connection to a Laneway server waited 3.07 s during a blackhole. The tunnel was idle
and stock's only path was dead, so the server never heard of the connection. Only keepalives on every idle tunnel could help, and an idle
pair must cost what it does under Nebula. We judged the check wrong, and it now counts those waits apart. A stock client's transfer
that is already running, and any connection that Laneway opens, must still resume in 3 s.

It then held on 6 machines. On 90 it [collapsed](overload.md), for the reason that the overloaded lighthouse above had hinted at.

## On a quiet machine, at f3b037d

Medians and ranges of six runs, but three of an earlier commit for the last two rows. The hub takes no part when a lighthouse restarts.

| Storm | Last base | Last lane | Hub's memory | Transfer's worst second | Worst ping, ms | Pings lost, in all |
|---|---|---|---|---|---|---|
| Peers arrive, default settings | 0.58 s | | 78 MB | 67% (57–75) | 9.4 (7.3–17) | 0 |
| Peers arrive, `lanes.open: always` | 0.67 s | 3.70 s (up to 5.46) | 108 MB | 58% (51–63) | 11 (8.0–16) | 0 |
| The peers restart, always | 0.72 s | 3.62 s | 122 MB | 65% (60–69) | 11 (8.0–19) | 0 |
| The hub restarts, always | 1.10 s | 3.70 s | 87 MB | | | |
| A lighthouse restarts, always | 1.08 s | 3.73 s | 87 MB (its own) | 91% (87–95) | 8.0 (5.8–8.1) | 0 |
| Peers arrive, `lanes.count: 0` | 0.70 s | | 75 MB | 57% (49–73) | 31 (26–38) | 1 of 487 |
| Peers arrive, all Nebula 1.11.1 | 1.83 s | | 41 MB | 36% (29–38) | 95 (95–110) | 68 of 822 |

## After the one path model and the worker pools

All of these shared the machine with other work, at load averages of 25 to 130.

**Behind one NAT.** `--nat` puts all 900 peers behind one. With `lanes.open: always`, all 7,200 lanes came up in all three finished runs, in 5.3 and 10.4 s with random
ports and 6.8 s with preserved ones, and none was declared dead. In the slowest a ping beside the tunnel took 558 ms, and the hub refused 137 handshakes for a reason that was not recorded. One earlier run, at a load of several hundred, had not settled after 90 s, and was stopped without a report.

**Memory.** A third of the hub's heap was paths that a finished search had tried, 90 to 200 for each peer.

| Change | Paths' share of the live heap | Resident |
|---|---|---|
| None, behind a NAT, with the status being polled | 25 MB | 150 MB |
| Forget those that never answered | 27 MB, without a NAT. `maps.Clone` keeps a map's room, which was 13 MB of that | 133 MB |
| Keep only the held-down, and build the map afresh | About 4 MB, or 17 behind a NAT | 113 MB, or 142 |

Behind a NAT, searches are still under way when the last lane opens. They also make a `Path` for each candidate before the budget refuses its probe: 45 MB of garbage.

**The running transfer** missed its 80% in every run, and the machine hid any cause in the hub. That used under 2 of its 4 cores throughout.

| Run | Worst second, as peers arrive | Worst ping, ms | The same when only a lighthouse restarts |
|---|---|---|---|
| Two handshake workers | 57% | 34 | 66%, 9 ms |
| One | 29% | 21 | 31%, 57 ms |

The control column falls with the other, so neither one worker nor pacing the bases could be judged, and neither was kept. The kernel's autogroups share
one weight among the hub and all 900 peers, so other sessions' work takes the hub's cores just when the peers wake. Next: measure on an idle machine, with the transfer's ends in a process of their own.

When the hub took 1 to 2 s to answer, the peers' copies of message 1 from pool ports overflowed its handshake queue 14,000 to 34,000 times, and bases took 2.1 to 2.7 s. Each peer's own budget was full, so nothing damped that.
