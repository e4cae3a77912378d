# Light traffic, absent hosts and a busy lighthouse

`lanelab bench pings absent absent-few lighthouse-wide`, beside Nebula 1.11.1 in the same run. The VM was busy with other work, and a wake-up costs 50 to 100 µs
on it, so only figures in one row compare. CPU is in ms a second.

## Where it went

| At first | Laneway | Nebula |
|---|---|---|
| 100 peers pinged once a second | 309, and 400 datagrams a second | 106, and 200 |
| 1,000 packets a second to 1,000 absent hosts | 420 | 124 |
| The same to 10 | 185 | 90 |

`perf` showed no work to speak of, only context switches: 2,900 a second for 1,000 packets. **46% of the samples were the Go runtime's monitor thread**, and 48% of Nebula's.
Each return from a blocking system call wakes it. It then naps, takes the P of the thread that has blocked again, and goes back to sleep.

## Wait in the runtime's poller

A goroutine that parks on a descriptor, and makes only raw system calls, never wakes the monitor. So the last worker waits for its epoll set that way
(`pump/idle.go`), and the alarms' `timerfd` calls are raw. The two were measured together, on top of the worker pool.

| | Blocking `epoll_wait` | The poller | Nebula |
|---|---|---|---|
| To 10 absent hosts | 106 | 48 | 90 |
| To 1,000, with the changes below | 238 | 189 | 214 |
| 100 peers | 165 | 75 | 89 |
| One transfer, Gbit for a CPU-second | 2.11 | 2.16 | |

The datagrams fell from 400 to 200 with the lanes' rule that one datagram each way acknowledges the other. A ping still wakes the control goroutine, for one tick.

A wrong turn: the first benchmark pinged from 100 raw sockets. The kernel copies each reply to all of them inside the daemon's write, which added a fifth to the daemon's CPU.

## When an exchange stands for a report

With 50 datagrams a second each way on a lossless path, `status` showed up to 100% loss. Each host decides alone whether two datagrams were an exchange, and they often disagreed. There were three faults:

1. A host advanced the counts that a report would have, so the peer's real report seemed to run backwards. An exchange now only ends the wait, and loss is reckoned from reports alone. That left 12 to 16%.
2. Any end of a doubt counted what was still unreported as lost, though a late report ends it too, with data in flight. Only an answered probe shows that now. That left 0.
3. Each disagreement cost a timeout and a round of probes. An exchange now counts only after 700 ms of quiet.

Control datagrams a second and bytes of probes a second, for two unrelated flows in the simulation (10 seeds, round trips of 2, 20 and 70 ms):

| One datagram each way every | No exchanges | At any rate | After quiet only |
|---|---|---|---|
| 20 ms | 92 to 100; 22 | 98 to 100; up to 3,700 | 92 to 100; up to 50 |
| 50 ms | 40; 22 | 7 to 43; up to 1,300 | 40; up to 44 |
| 300 ms | 7; 22 | 4 to 5; 22 | 7; up to 35 |

Deleting the mechanism would also have cured the first. It stays because a ping a second still costs two datagrams and not four, as under Nebula (`TestPingCostsNoReport`).

## Absent hosts

Each cost a key, 10 timers of its own, 6 events from the plane and 5 queries in 5.5 s. Now, beyond 16 handshakes at once, one with no address makes no key,
shares a 100 ms grid with the others, and repeats its queries only from the budget's lowest priority. The plane repeats its event once. The first 16 still make
their key while the lighthouse answers, so a first packet is no slower. These were not measured apart. With them and the pool, but not the poller, 3.4 times Nebula's CPU
became 1.1 times, where 10 hosts, which they do not touch, went from 2.1 to 1.2. With everything it is 111 against 173.

## 256 askers: missed

A query costs two sends, the reply and a notice to the host sought, and in the lab each send also pays for routing and an interrupt to another core. The target was 1.5 times Nebula.

| Attempt | Thousand queries a second | CPU for each, µs | Nebula, in that run |
|---|---|---|---|
| A thread for each busy socket | 83 | 61 | 111, 47 |
| The worker pools | 58 | 63 | 57, 56 |
| **Notices for a busy host wait up to 10 ms, and leave with its next reply** | 75 | 49 | The same run |
| The same, on a quieter machine | 167 | 39 | 182, 41 |
| 8 receiving sockets in place of 64, by `routines: 1` | 174 | 37 | The same run |

Dropping repeated notices would have halved the sends too, but only because this benchmark asks one question over and over. It was not built.

What is left: 21% of the CPU spins on the epoll set's mutex, since each visit to a socket finds one or two datagrams and must arm it again, and 17% is the lab's interrupts.
The askers are one process that waits for each answer, so they may be the limit for both. Next: let a worker keep a socket for several reads, and send a whole read's replies in one call.
