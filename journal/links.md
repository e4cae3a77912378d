# Several links

Which links may be used has since been decided anew: see [the routing table](routing-table.md).

## The problem

A host sent from whichever address and interface the kernel chose. Two NICs gave 49% of their sum, a silent failure of the first took the overlay
down, and a caller behind a stateful firewall got no tunnel with a second address, as the answer came from the first.

## The design

No new machine shares the load or finds the failure. `lanes` draws its candidate paths from every pair of addresses in place of one, and
the scheduler and the failover search do what they did for ports. What is new is the list of pairs, one number for each, and the way back.

| Question | Options | Chosen |
|---|---|---|
| How to choose the link | The source address alone works only with source rules. A socket set for each link multiplies 129 ports | The interface in `IP_PKTINFO` |
| The same in IPv6 | `ip6_route_output_flags` treats the interface as a hint once a source is given, so a lower metric wins | Sending sockets bound to the device, opened at first use |
| Which links reach a peer | A copy of the routing tables misses rules and marks, and a router has a million routes | Ask the kernel, as `ip route get` does, and keep the answer until something changes |
| Which link answers a call | Always the called address's own: that loses a LAN client or a container that calls the host's outside address. Always the link of arrival: ARP flux changes that | The address's own if the call came in by it and it has a route back, and otherwise the kernel's choice |
| What is a backup | Route metrics: they are also how two equal NICs are usually set up. Measured speed: it cannot see a price | Port speed, kind of device and marks, as a cost |
| Which costs may be used | A health state for each pair is a second failure detector | As much as the base's pair costs. The base leaves by the ordinary search, and returns by a probe |
| How the cost of a NAT's address is known | The Hello has only the inner address | Each probe carries its source's cost |

Given an interface with no route, IPv4 sends as if the address were on the wire. So a look-up must ask for the table's entry, or every link seems to reach everything.

## Figures

A 32-vCPU VM with a load average of 50 to 130 from other work. Links of 400 Mbit/s, round trip 1 ms.

| Change, by itself | Before | After |
|---|---|---|
| All pairs as candidates: 8 transfers, 30 layouts, one seed each | 49% | 93 to 102% of the sum. The two under 95% ran with the lab 13 to 16% overdue, and had medians of 99% on three more seeds |
| The same with 2 transfers | | 98 to 103% |
| The same when a link dies, 6 seeds for each of three failures | No recovery | UDP gap 27 to 271 ms, TCP stall 266 to 625 ms. One gap of 18 was over 250 ms |
| Naming the source on every send, one link, `unshaped8` | 37.6 Gbit/s (35.7–46.6) | 38.0 (30.6–45.6). IPv6: 35.3 and 37.8 |
| A second family on one link, `nic-one` | 0.19% probes | 0.18%, as a train's length follows the flows and not the pairs |
| A burst to gauge idle links: one transfer, links of 10 to 1 | 1 of 5 seeds stayed at 36 Mbit/s | 0 of 16. Probes rise from 0.05% to 0.16% in the first seconds |
| Searching the MTU on the link that answers, with a narrow backup | No recovery | UDP gap 400 to 800 ms |

## What failed, and wrong guesses

- **"The scheduler will find the fast link."** With 8 transfers it did. One transfer that began on the slow link stayed, because an unmeasured path was
  assumed to be as fast as the best lane, which was that transfer. Trying each pair in turn would put a fast transfer on a slow link every
  30 s, so that was not built. Sixteen full-size probes back to back give a rate instead. Trusting a quarter of it, once in 15 s, still left 1 seed of 14
  stuck. Half of it, retried from 0.5 s, left none. It cannot tell apart links above about 1 Gbit/s, where only the port's speed does.
- **A pair learnt from a probe went through the overlay.** A gateway probed from its LAN address, which the peer reaches by an unsafe route. Offered addresses were
  checked against the routes and learnt ones were not. Now every remote address is, a roam's too.
- **A narrow backup never took over.** The search for the path MTU probed only the base's path, which was the dead one. The reverse case, a narrow first link beside a wide backup, needs
  the limit lowered although another path carries full packets.
- **Gaps of a second in the end-to-end test** looked like slow failover. The same test with no failure showed gaps of up to 534 ms, from the machine's load, and a case run alone had 218 ms.
- **Eight unpaced CUBIC transfers on a narrow 40 Mbit/s backup** twice stalled over 3 s although UDP was back in 1.2 s, probably from retransmissions lost in the full queue.
  The backup cases of that test now pace their transfers. That hid the case, and [has been undone](routing-table.md#what-failed-and-wrong-guesses).

## A link that came back and stayed idle

With 12 copies on 8 cores, `TestALinkComesAndGoes` left one direction on a single link for 15 s in 7 runs of 60. The link answered, but its candidates were never probed:
proofs of the known paths spent all of the budget that trains may use. Once there were fewer candidates it was 1 run of 72, for another reason: the 17 lanes' own paths filled the set, so none was drawn.

The first train after a pair comes back now draws up to 18 more, and is paid as the pair's trials are. No run of 56 failed so, and a lane took the link within 5 s, where it had been up to 9.3.
Paying alone did not mend the second case. Proofs can still starve later trains on a full link.

## Left

- Lanes move often, 20 to 40 times in 5 s, when the bottleneck is the sender's own link, even with only one. Probes leave that queue in order and overtake on the paths behind it, which reads as two queues.
- The lab's links are point to point, so ARP flux is only checked for by `doctor`, and has not been measured.
- Port speeds, and wireless and mobile devices, are tested only with made-up interfaces: veth has none of them.
