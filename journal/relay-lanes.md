# Lanes through a relay

Eight transfers through a relay got 12% of eight paths. All frames of a hop shared Nebula's one key, counter, lock and path. Reports did not cover them,
so probes followed them, and a second MTU search tried their length. One relayed ping cost 12 control datagrams.

## The designs

Only the last was built.

| Design | For | Against |
|---|---|---|
| The ends choose a port pair on each hop, as a source route | No state for flows at the relay | An end cannot see the far hop's NAT or paths. A search has 8 × 8 pairs of paths to try, and each relayed pair repeats it |
| Frames are sprayed over a hop's lanes, and the ends sort them | The simplest relay | One replay window spans all paths |
| Frames are streams, with a window on each hop | A loss is repaired in one hop's round trip. Nebula ends would gain too | The relay keeps every byte until it is acknowledged, and queues when the second hop is slower. It cannot see which frames are TCP's, so UDP would wait for repairs. Streams [cost a fifth more CPU](repair.md#the-cost-is-the-cache), at the host that all pairs share |
| **The ends have lanes, windows and repair. Each lane's frames are one flow on each hop** | See below | A repair takes the whole round trip. A pair with a Nebula at one end is one flow |

- **The relay has no queue.** It sends what it reads. A slower second hop shows at the sender as delay or loss, and the sender's window answers that.
- **Nothing waits for a repair that did not before.** The sender knows which packets are bulk TCP.
- **No replay window spans two paths.** A hop's move of a channel is a flow's move, with its marker and guard. So the ends' leg sees one path, in order.
- **Each hop is searched once**, by the two hosts that can see it, for all the pairs that share it, and within one budget of NAT sessions.
- **Striping needs nothing new**, as the ends' lanes are ordinary ones.

Lane *n* of a relayed tunnel takes channel *n* of its relay entry. A frame is lane data, so reports cover it. `lanes/frames.go` and `frame_width.go`, 288 lines, are deleted.
A hop to a Nebula is watched as any Nebula's tunnel is. A hop to da8302b was left to that host's own frame probes, which miss a path that is lossy toward it. So probes follow its frames again.

## Order

- Frames pass a guard of their own. What they hold may need any receiver's lock, so they are gathered under their own receiver's, and passed on after it by ticket.
- The guard matters most toward a Nebula, which delivers whatever comes.
- A hop changes from Nebula's form of frame when it hears a Hello, and no counter orders the two forms. Toward a Nebula, the relay drops stragglers of the old form.

## Length

A frame adds 40 bytes. The ends keep within what their own hop carries whole, and a hop searches above its device's MTU once a frame has filled that.
A longer frame crosses in equal pieces, so nothing is fragmented. The ends cannot see a narrower far hop, which then sends two datagrams for each.

## What a hop must be told

A hop sees a chunk's type in the framed header, which is not encrypted.

- **Such a channel is heavy at once.** A striped transfer begins with little on each channel. They stayed on the hop's base, the sender saw one queue, and TCP left slow start.
  Under 5.5 paths of 8 were filled after 5 s in 4 seeds of 40, and now in 2 of 120. It changed nothing for eight connections.
- **Tried and dropped:** not moving its lane for loss, nor exchanging it. Both rules assume that TCP meets the loss, and that the lane's round trip is all of TCP's.
  Moves in 6 s at 0.1% loss fell from 18 on each hop to 11, where direct lanes make 6. Goodput did not change.

## The cipher

`relay`, in Gbit for each CPU-second, three seeds on three busy cores. Releases for amd64 are built with `ipsecmb`.

| Frames | Go's GCM | `ipsecmb` |
|---|---|---|
| da8302b | 6.0, 6.2, 6.4 | |
| Encrypted, as other lane data is. The cipher was half of the relay's profile | 4.6, 4.7, 5.0 | 6.7, 6.8, 7.0 |
| **Authenticated whole, as Nebula's are** | 5.2, 5.4, 5.9 | 7.1, 7.8, 9.9 |
| Only the headers authenticated | 7.4, 7.9, 9.1 | |

The last is fastest, but anyone who sees a frame could race a damaged copy, which would use up its sequence number. The losers are in `experiments/relay-lanes`.
Not tried: sealing a run of frames in one call, which the profile puts at 10%, and forwarding in place, at 5%.

## The choice of relay

A handshake goes by all relays, and takes the first to answer. A busy pair of Laneways then races tests through them every 30 s. Another must win three times running, by 5 ms and an eighth of the round trip.
Choosing by each host's own round trip to its relays needs no race, but sees only one hop. A relay's load counts only as the delay that it adds.

A pair leaves a relay when its hop has no working path, which takes 0.9 to 1.2 s in simulation. With 30 relayed peers the first version took 3.9 s.

## Figures

Three runs each on 32 cores. The later ones shared their machine, and rose as its other load fell, so they are lower bounds. No lab case has shown the 90% that was wanted.

| Case | da8302b | aa1f4f9, 5 s | 1a8fe5a9, starved |
|---|---|---|---|
| `relay2`, % of capacity | 12 | 70 to 75 | 34, 41, 65 |
| `relay60` | 12 | 52 to 58 | 39, 45, 75 |
| `nats-random` | 12 | 58 to 67 | 34, 51, 67 |
| `nats-init` | | | 39, 47, 67 |
| `relay` on 32 cores, Gbit/s | 4.8 to 5.8 | 17 to 21 | |
| `relay` on 6 cores, Gbit for each CPU-second | 3.6 to 3.8 | | 3.0 to 3.4. `ipsecmb` gained nothing on that AMD processor |

At 1a8fe5a9 a relay on two cores had answered 6,301, 7,722 and 9,211 of 10,000 peers after 15 s, and had not settled after 30. The last run then needed 71% of a core, with no flow silent for over 1.01 s.

## Acknowledgements

With enough cores the lab gave 87 to 89% at 2 ms, and 80 to 83% at 60. The guess was that a hop left a path or two unused. It was wrong: in 17 trials of 18, every path of both hops carried its share. Figures of 70 to 79% came from starved cores.

The simulation had the same miss. All eight lanes' round trips rose and fell together, from 60 ms to 137 and once to 304, so their acknowledgements shared one queue.
A stream of small packets leaves any lane that is full, or slower than the base. At a relay every path is full, as it sends both directions. So those streams crowded onto one path, and moved as one.

These are means of eight simulated seeds, in % of capacity. The first six rows count seconds 2 to 8, and the last three 3 to 6.

| Change | 2 ms | 60 ms |
|---|---|---|
| None | 87.8 | 77.4 |
| No trial moves and no exchanges. They looked harmful, as a lane that the other hop limits seems to have room | 87.8 | 76.6 |
| That, with every small packet on a base that never moves | 88.0 | 81.9 |
| Small packets ignore queues on the hops | 90.5 | 80.9 |
| On the hops and at a relayed pair's ends | 92.4 | 85.1 |
| On every tunnel. Calls would then wait in the transfers' queues | 92.3 | 86.3 |
| **Only relayed acknowledgements ignore queues. They still avoid a path that is 5 ms longer** | 92.1 | 87.3 |
| They also turn heavy at a sixteenth of the rate | 91.5 | 87.3 |
| They also keep off the base (`acks-off-the-base.patch`) | 91.6 | 87.1 |

On paths of 20 Mbit/s acknowledgements are light, and two thirds take one path. The last row cuts that to 38%, but adds no goodput.

Real daemons gained less. Here are three runs of each in turn, on 32 cores, before and after 88d6d6a8. **The target of 90% is still missed.**

| Case | Before | After |
|---|---|---|
| `relay2` | 86.2, 87.2, 88.1 | 87.9, 88.4, 89.6 |
| `nats-random` | 82.3, 87.0, 87.6 | 87.4, 87.8, 89.0 |
| `relay60` | 78.7, 80.3, 82.7 | 82.8, 83.7, 85.9 |
| `relay60` with `lanes.open: always` | 81.4, 83.2, 83.3 | 85.6, 86.3, 87.9 |

At 60 ms the start costs about three points. Connections that are opened in turn make no rush, so they begin on one path. HyStart then ends most slow starts at a window of about 56, and the paths take 4 s to fill.
The rest of the miss was [traced later, and the target reached](relay-capacity.md).

`user-hard-nats-get-no-lanes`, whose ceiling is 91% and which once gave 72, could be run only on a machine with a load of 24 to 109. In six runs of each it gave 39 to 45% before, and 35 to 45% after.
All eight lanes carried data. Its direct control gave 82%. That the load explains the fall is not proved.

## Wrong guesses

- Relayed transfers seemed to fill 6.1 to 6.6 long paths where direct ones filled 7.6. I blamed the hops' late lanes, and then their moves. In fact eight first windows overflowed the scene's 20 ms queue,
  and with 40 more bytes each, two connections lost a packet in slow start and not one. With 30 ms, relayed goodput is 98% of direct, and 93% with 0.2% loss.
- I took it that on short paths a relay loses about 7% that no design can recover. [Some was recovered](#acknowledgements). Its link carries the other direction's acknowledgements, each in a frame, in the queues that the data fills.

## What is left

- **A slower second hop can hold a long queue.** The relay's daemon keeps none, and the sender offers within 2% of what the hop carries. But behind a buffer of 500 ms, eight legs on two paths took each other for rivals, and kept 200 to 500 ms there. Direct lanes did the same, at 885ac1c.
- **`relay-pings` is 0.8, down from 12.** A ping itself costs none. [The rest](nat-keepalives.md#looked-at-again-the-spares-stay-with-half-the-punches) is punches, and reports to the lighthouse.
  At 60 ms a reply comes too late to stand for a report, and a ping costs 2.4 in simulation.
- **`lanelab chaos --duration 60s --path-mbit 20 --seed 428009477` failed twice** at 1a8fe5a9, on three cores that were nearly full. UDP between Laneways stalled for up to 7 s, and then 4.2.
  In the second run, one Laneway's packets to a Nebula were also out of order on the wire, 142 times from a second after the routes changed. Neither was traced. Those two hosts have no NAT, and pairs that need no relay stalled too.
- With seven paths of eight dead and two random-port NATs, 1 seed of 30 stalls for over 3 s.
- A relay of da8302b can stall such a pair for as long as seven paths are dead, as it does with its own kind at the ends.
- A pair with a Nebula at either end is one flow on each hop. ECN and DSCP do not cross a relay.
