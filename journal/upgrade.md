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

On real daemons the hub's pause is 90 to 130 ms, three times that sum. The cause was not isolated: the machine was busy, and the heap is new. The next thing to try
is to hold off the collector, and to derive keys in advance.

## Wrong guesses

- **That a window could be saved as one number.** Nebula's tests share a counter with its data, come on another socket, and overtake a backlog.
  A daemon slowed by the race detector lost 15 to 24% of a run's datagrams from Nebula. With the gaps saved too it lost under 1%, and mostly none.
- **That the sender could forget its flows, and start a new leg.** They then began on the base with no marker, and overtook their own backlog. On two
  starved cores 11% of a run's datagrams were dropped as late, and in the simulation, with paths of 1 to 22 ms, up to 17 of a flow's. With each flow left on its leg the simulation
  loses none, and those cores up to 3%, as they do with no upgrade.
- **That a floor for each peer could stand in for the order guard.** A flow that has just moved keeps its generation for 1.5 s, and would be refused for as long.
- **That stopped parts could simply be started again.** The alarms kept the deadline that had ended them, so the fallback shut the daemon down. Only the test that kills at step 3 showed it.

## The format

It is `encoding/gob` behind a version number. Fields go by name, so a release can add one with no code, and the standard library promises to read old
streams. Protobuf by hand would have been several hundred lines. A stored message with every field set pins the names.

## Left as it is

- The new process has new sending sockets, which may take other transmit rings. A ring with a backlog longer than the pause could reorder at a Nebula receiver.
- Packets that the receiver holds for a marker are delivered before it stops, so a flow that is moving at that moment may lose its stragglers.
- The DNS and metrics listeners close for about the length of the pause.
- systemd holds one queue, which is enough to keep the device. It is told to drop it at a clean stop, so `systemctl restart` still removes the device.
