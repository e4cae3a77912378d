# Storms of 900 daemons

All runs shared a 32-vCPU VM with other work, at load averages from 30 to 250. Two runs of one build could differ threefold, so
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

## Not solved

- The witness's transfer falls below 80%, and its ping passes 10 ms. It does so even when a lighthouse is the target and the hub is
  left alone, so the hub's share cannot be told from the machine's. It needs a quiet machine, or the peers on other machines.
- In two of the last five storms of arriving or restarting peers, the hub's sockets or queues dropped 43,000 and 66,000 datagrams, with
  no extra probing, and the transfer fell to 5% and 9%. The cause is unknown.
- An idle hub takes 1.4% of a core for 180 punches a second each way. Half of its profile is system calls, and the rest is spread thin.

## The drill

Its first local run failed: a stock client's new connection to a Laneway server waited 3.07 s during a blackhole. The tunnel was idle
and stock's only path was dead, so the server never heard of the connection. Only keepalives on every idle tunnel could help, and an idle
pair must cost what it does under Nebula. We judged the check wrong, and it now counts those waits apart. A stock client's transfer
that is already running, and any connection that Laneway opens, must still resume in 3 s.

It then held on 6 machines. The 90 machines for the full fleet could not be had. Standing in for them with 90 namespaces failed too:
building 900 hosts that way took 70 s of a 90 s slot.
