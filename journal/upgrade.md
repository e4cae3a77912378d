# Upgrading with no gap

## The problem

A restart removes the device and its routes, forgets the firewall's flows, and loses every session. Peers recover through `recv_error`
and new handshakes, but a relayed pair or an idle peer of a lighthouse waits for many seconds, and meanwhile overlay traffic leaves by the
default route. An upgrade had to cost a UDP flow at most 50 ms at full load, and 250 ms on a hub with 900 peers, with no nonce ever
used twice and the old process carrying on if the new one fails.

## A new process, or `exec`

| Option | For | Against |
|---|---|---|
| `exec` in place | The process ID stays, so every supervisor works. One owner by construction | Nobody is left if the new binary dies on the real state. The gap includes tearing down and starting a runtime |
| Both run at once, and the new one shakes hands | Nothing secret is passed | Nebula changes tunnel the moment it answers, and two processes would write one flow |
| A parent that stays, and forwards signals | Every supervisor works | It keeps the old binary mapped, and SIGKILL means something else |
| **A child that inherits the descriptors** | Start-up, config and signatures are outside the gap | The process ID changes, so only systemd's `MAINPID=` follows it |

Descriptors go by inheritance and not `SCM_RIGHTS`, which takes 253 at a time, where 32 cores have 324. The child gets a flag and
not an environment variable, so that a binary too old to know it exits, and does not start a second daemon.

## What is handed over

**Fresh handshakes on the inherited descriptors** was the first plan, since it avoids the question of nonces. It was not built. All that
is in flight or queued is sealed under the old keys, so it loses two round trips of a full window with its acknowledgements, which is how TCP times
out. A hub needs 900 handshakes inside the gap, and Nebula does not ask a relay again until its own timers run out.

**Base sessions, and then a renewal** (`a87e9c6`) passed keys, counters and the receiving half of each lane, and at once replaced
each tunnel to a Laneway peer. That kept the lanes' state out of the format.

**Sessions with their lanes** is what stayed. The agreement turned out to be two Hellos, three attempt numbers and the responder's last reply,
all fixed by the protocol, and restoring it takes 60 lines.

| | Renewal | Lanes kept | No upgrade |
|---|---|---|---|
| Main job: goodput in the second from the upgrade, as a share of the second before | 62 to 87% | 91 to 98% | 86 to 113% |
| Longest gap in a flow of 1,000 datagrams a second | 34 to 78 ms | 21 to 41 ms | 8 to 16 ms |
| Datagrams lost, and TCP timeouts | 0, 0 | 0, 0 | |
| Hub with 900 peers, half of them Nebula, under 2 Gbit/s: longest gap | 121 to 170 ms | 116 to 134 ms | |
| Its handshakes; datagrams lost; timeouts | 450; 0; 0 | 0; 0; 0 | |
| Simulated mixed fleet with relays, 30 upgrades at random, 60 seeds: longest stall | 373 ms, and 5 seeds were left with two tunnels | under 60 ms | |

The first three rows are six alternating runs of `BenchmarkUpgradeAtFullLoad` in `e2e`, at the sender and at the receiver, with CUBIC and the
kernel's default buffers. The hub's are three of `BenchmarkUpgradeOfAHubWith900Peers`. The machine had 32 cores and a load of 30 to 130 from other work.
The renewal's last three rows date from before path control was rewritten. It also reused attempt numbers on the old tunnel, which logged a failed lane handshake each time.

With flows also left on their legs (see the wrong guesses), six more runs had gaps of 13 to 21 ms, of which the pause was 3 to 8, against 7 to 18 ms with no
upgrade. Packets wait in the rings and sockets. At a load of 144 the gaps were 28 to 126 ms. No run lost a datagram or had a timeout.

## One owner at a time

The six steps are in `internal/upgrade`. The successor installs the sessions while it may send nothing, and says so. Only then is it told to go, and
from that write on the old process treats the sessions as spent. If the successor dies earlier, the old one restores its own snapshot, by the
same code. If it dies later, within 200 ms of probation, the old one starts with no sessions on the same descriptors.

Letting the old process skip its counters ahead and keep the sessions would be safe for nonces, but not for replay: it cannot know what the successor
delivered. Saving also swaps each counter for its limit, so a thread that had somehow survived could seal nothing.

The tests put a go-between in the line, which kills one side at each step, and compare every captured datagram. Leaving out the Nebula counter, the
control counter, the leg, the generation, the guard, or the guard with the windows, each fails the simulation's tests.

## What the pause is made of

For 900 peers, in the simulation: saving 4 ms, encoding 3, decoding 3, installing 12 to 29. Three things were moved out of it.

| Work | Cost | Now |
|---|---|---|
| Checking 900 signatures | 50 to 75 ms | Before the old process stops |
| The firewall's flows | 1.2 µs each, so 500 ms for 400,000 | Sent ahead. Only those written since go in the pause |
| Timers, log lines and first messages for each peer | 6 to 11 ms, and a system call for each send | After the data path has started |

That left pauses of over half a second, with many flows or with lanes to every peer. The targets became 100 ms with 100,000 flows, and 250 ms with 900 peers' lanes.
`BenchmarkUpgradeWith100000Flows` ran on 4 cores, with the peer and the load on them too, and each flow sending once a second. The machine was shared, at a load of 15 to 45, and each row is one to four runs.

| Added to the rows above | 100,000 flows out | In |
|---|---|---|
| Release 0.1.0 | 544 ms | 637 ms |
| Flows as fixed records in place of gob's, no collection in the pause, and the firewall's installed beside the rest | 174 | 306 |
| The heap's page faults taken in advance, the firewall's flows saved beside the rest, and lists sized once | 115 | 109 |
| Records read a word at a time, which took their transfer from 28 ms to 12 to 20 | 92 | 112 |
| Tried and removed: inbound flows sorted by shard, to stay in the cache | 92 to 95 | 119 to 130 |
| Each table filled by several threads | 71 to 114 | 82 to 150 |
| **A flag on each of the firewall's flows that has gone ahead**, where all that were written in the last 2 s went again | 72 to 76 | 90 to 123 |

So the target is met for outbound flows, and missed by up to a quarter for inbound ones. With half each way the pause is 89 to 110 ms. What is left is cache misses. One insertion into the order guard takes 350 ns on that machine, with a warm heap and nothing else to do. Passing fewer flows would help, since the guard's
floor can stand for idle ones, but it trades the pause for dropped packets. The gap that a flow sees is 10 to 50 ms longer than the pause, while the backlog clears.

A hub with 900 peers and 8 lanes to each (`BenchmarkUpgradeOfAHubWith900Peers`, 32 shared cores, three upgrades) went from 270 to 566 ms, with 8 TCP timeouts each time, to 139 to 144 ms and none.
It has few flows, so that gain is the collector's and the page faults'. Saving now takes 15 to 25 ms, gob 45 to 58, and deriving and installing 16,000 keys 55 to 76.

The records are used only if the successor says that it reads them, so the format's version stayed, and 0.1.0 hands over in both directions.

## What an upgrade forgot

| Symptom | Cause | Now |
|---|---|---|
| A path's death near an upgrade stalled a pair for 4 to 5 s, one time in ten | Each process's clock began at zero. The peer took the step for a queue as long as the old process had run, up to 5 s, and waited that long between the rounds of a search. Only a search that needed a second round showed it | The clock is the kernel's. With 7 paths of 8 dead: 4.3 to 4.5 s in 8 runs of 8 before, and 0.1 to 1.6 s after |
| The same, at a host whose peer runs 0.1.0 | The same | A change of delay of over 5 s restarts the estimate. Without that, 6 seeds of 12 stall for 6 s |
| The peer's other links were not used or failed over to | Its Hello was restored, but not what had been derived from it. What lighthouses had said, and the paths open through its NAT, were not saved | All three are handed over |

The first guess for the stall was probe IDs, which began again at 1 while the peer was still repeating old echoes. The simulation could not show the real cause, as its hosts keep one clock through an upgrade.
Handing over the clock's origin would have hidden a host's uptime from its peers, but 0.1.0 has none to hand over.

The search for it found another fault, which has nothing to do with upgrades. An answer on a path that a peer had punched counted as proof that our own ports pass its NAT, so a search went on drawing from those. In the simulation,
with two paths of 8 dead 480 times, the p99 stall fell from 462 to 206 ms, and the worst from 822 to 342.

So that nothing else is forgotten in silence, `TestEveryFieldIsHandedOverOrMarked` walks the types of a host's state. A field must be named in an `inherit.go`, or listed as disposable or rebuilt.
Comparing a simulated host before and after would prove more, but only for the fields that the scenario happens to set, and it would fail whenever the scenario's course changed. Struct tags would have put some 400 marks into the product's code.

## On starved cores

`TestUpgradeUnderLoad/laneway` lost over 1% on two cores. Alone on two it passed 48 runs of 48, so three copies were run at once on them. All the loss was `late`: a flow had changed leg,
and the receiver gave up on the old one while its packets were still in a backlog. With no upgrade, the same load lost at most 24 datagrams of about 12,000. An upgrade added to that in three ways.

| Cause | Now |
|---|---|
| The old process stopped waiting for every marker, and the new one forgot how far behind its sockets were | What is held is handed over, with that lag |
| Every light flow looked new, so it went back to the base and was then dealt out again: 32 moves for 16 flows | It keeps its lane: no moves |
| The smoothed round trip became the least one too, so a backlog passed for a long path, on which light flows count as heavy | The least is handed over |

In 48 directions of 24 runs, side by side on a shared machine, 0.1.0 lost datagrams in 16, 756 in all and 224 at most. With all three changes it was 7, 319 and 111. The first change alone still had runs that lost 300 to 400, and the third was not measured by itself.
What remains happens with no upgrade too: a thread of the daemon or of the lab's network goes unscheduled for longer than the 256 ms that a marker is waited for.

## Under systemd

systemd decides whether a main process is its child when it is told the ID, and never again until a `daemon-reload`. It does not wait for one that is not, so `systemctl stop` sent SIGKILL straight after SIGTERM.
The manual had called the warning in the log harmless, and the mock of systemd could not object.

| Option | Verdict |
|---|---|
| Name the successor again once the old process has gone | systemd ignores an ID that it already has |
| An `ExecStop` that signals and waits | Mends only our own unit |
| Fork twice | Works, with a third process to start and reap |
| **`CLONE_PARENT`** | One flag. The old process no longer learns a failed successor's exit status, so it is used only under systemd |

0.1.0 starts its successor in the old way, so the package runs `daemon-reload` once the old process has gone. The real package of 0.1.0 was upgraded so under systemd 252: it lost none of 400 pings, kept 8 lanes to a peer on 0.1.0, and then stopped cleanly.

## Wrong guesses

- **That a window could be saved as one number.** Nebula's tests share a counter with its data, come on another socket, and overtake a backlog.
  A daemon slowed by the race detector lost 15 to 24% of a run's datagrams from Nebula. With the gaps saved too it lost under 1%, and mostly none.
- **That the sender could forget its flows, and start a new leg.** They then began on the base with no marker, and overtook their own backlog. On two
  starved cores 11% of a run's datagrams were dropped as late, and in the simulation, with paths of 1 to 22 ms, up to 17 of a flow's. With each flow left on its leg the simulation
  loses none, and those cores up to 3%, as they do with no upgrade.
- **That a floor for each peer could stand in for the order guard.** A flow that has just moved keeps its generation for 1.5 s, and would be refused for as long.
- **That stopped parts could simply be started again.** The alarms kept the deadline that had ended them, so the fallback shut the daemon down. Only the test that kills at step 3 showed it.

## The format

But for the flows, it is `encoding/gob` behind a version number. Fields go by name, so a release can add one with no code, and the standard library promises to read old
streams. Protobuf by hand would have been several hundred lines. A stored message with every field set pins the names.

## Left as it is

- The new process has new sending sockets, which may take other transmit rings. A ring with a backlog longer than the pause could reorder at a Nebula receiver.
- A flow whose lane has moved, and which has sent nothing since, starts afresh with no marker.
- The DNS and metrics listeners close for about the length of the pause.
- systemd holds one queue, which is enough to keep the device. It is told to drop it at a clean stop, so `systemctl restart` still removes the device.
