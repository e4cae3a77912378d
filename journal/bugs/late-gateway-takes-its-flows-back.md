# A gateway that answered late took its flows back

**Found by** the `vrelay2` tester, a model: `vrelay2-late-gateway-reorders`. It is a regression of [calling a route's other gateways](second-gateway-never-called.md): b7a7fb0 passes the script.

**How it showed.** There was no tunnel to either of two masquerading gateways, and the flows' own was paused for 2.6 s. 38 datagrams of 80 came out of order, and 6 connections of 20 were reset.

**Cause.** After 2 s a flow went by the stand-in, but its earlier packets still waited for its own gateway. When that answered they left, and the flow moved behind another NAT.

**Fix, for the order.** A flow that goes to a stand-in takes its waiting packets along, and they leave first. The script's 80 datagrams all arrive, in order.
A first fix dropped those packets, and so lost 40. They come from the queue that is being read, so sending them needs no other lock.

**Fix, for the resets.** A TCP connection stays with a gateway that has answered it, unless it is open through its own too. The firewall's entries, one for each gateway, already say so,
and they outlast 12 idle minutes and an upgrade. The script lost 9 connections of 20 without this, and none in 3 runs with it.

**Cost.** A gateway that comes up gets its share of new connections, but none that were made through another, even a moment before and with no NAT. UDP flows return, as with Nebula.
Routing a TCP flow to a weighted route takes a lookup for each gateway. That is not done for each packet.

**A regression,** found by the `vguard3` tester, a model (`vguard3-connection-leaves-its-stand-in --narrowed`). If the stand-in's new certificate lacked the network, its 10 connections stayed there and froze.
An entry whose certificate or rules have changed now counts only if they still allow it: `TestAGatewayCarriesNoFlowThatItsNewCertificateIsRefused`, in `internal/firewall`.

**Two more cases** came from the same script. `TestConnectionStaysWithItsStandInWhateverHasRestarted` covers both.

- Its first SYN went to its own gateway, which had crashed. That left an entry, which wins when the gateway returns. Counting only answered entries was tried, and mends this.
  But it also moves every connection whose replies come by another gateway, and so undoes the weights: `TestConnectionKeepsItsGatewayThoughAnotherBringsTheReplies`.
  Instead, a SYN that is routed removes the unanswered entries of earlier ones.
- The stand-in loses its tunnel while the other has one. An entry is found by the tunnel's certificate. The firewall now remembers a departed peer, as it must for [a new name](renamed-peer-loses-flows.md) too,
  and the connection waits 2 s for its gateway. Where there is no NAT and that gateway has stopped for good, this is a stall that it did not have before.

**The commonest case was left,** as another tester, a model, found. A connection that was made through its own gateway still moved the moment that gateway closed its tunnel for a restart.
It now waits as one made through a stand-in does, and only once: `TestConnectionWaitsForItsOwnGatewayToRestart`. Both designs ran on real daemons, on a busy machine.

| | Move at once | Wait 2 s |
|---|---|---|
| Two masquerading gateways restart in turn: connections reset, of 16, in one run | 6 | 0 |
| With no NAT, one stops for good: the longest stall of 8 streams, in three alternating runs | 0.39, 0.43, 0.47 s | 3.88, 3.86, 3.96 s |

A stall was preferred to a reset. It is longer than the wait, probably because only TCP's next retransmission releases the waiting packets.
The wait is now 1.2 s, so that TCP's third retry ends it and not its fourth. The same scripts then stalled for 1.81, 1.80 and 1.79 s, and reset none of 16.
New connections, UDP, and connections that another gateway has answered still move at once.

**Rejected, by reading.** A new entry that names the gateway of the answered SYN: connections inherited from da8302b would have none, and would move. Keeping the choice in the plane's own table of flows, which forgets one after 5 idle seconds. A longer wait only moves the threshold, and lengthens the gap after a gateway stops.
Staying with a stand-in that has not answered would keep a SYN's retries on one that cannot forward.

**Tests.** `TestWhatAFlowHasWaitingGoesFirstByTheStandIn` and `TestConnectionStaysWithTheGatewayThatItBeganBehind`, in `internal/plane`. The second replaces an expected failure that used a UDP flow with no answers.
`TestOtherGatewaysAreCalledWhenAFlowsOwnDoesNotAnswer` required that the earlier packets go on waiting, and now requires that none do.

**The wait's end** still needed TCP's next retry, which can be many seconds off on a long path or after earlier losses. The gate now has a timer, at which its packets are routed anew: `TestWhatWaitsForAStoppedGatewayLeavesWhenTheWaitEnds`.
It also [ends a new flow's 2 s](sparse-flow-never-gets-a-stand-in.md).

**What no host can mend.** A connection behind a masquerading gateway that stays away is reset, as its state is that gateway's.
