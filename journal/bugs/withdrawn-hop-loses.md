# Open: withdrawing a healthy next hop lost 80 ms

> **Open: packets are reordered or lost.** Withdrawing a link's route loses 10 to 20 ms. Raise its metric first, and wait 10 s.

**Found by** the `vhost2` tester, a model: `vhost2-withdrawn-hop-loses`. Promise C4. It came with [the search by next hops](next-hops-are-left-to-the-kernel.md).

**How it showed.** One hop of an unnumbered host had died once, and had long been back. Withdrawing the other lost 142 to 170 datagrams to a Laneway peer.

**Cause.** The failover held the lanes to a link, and nothing let them go. Where a held link has no route, IPv4 takes the peer to be on that wire, and reports no error.

**Failed attempt.** While data moved, a held lane's ports were tried by the kernel's hop every 2 s, and the lane returned once that had answered 110 probes in a row. The script then lost nothing.
But a trial that is repeated without end passes by luck. Of 64,000 datagrams in 40 s, a hop that came back with 2% loss cost 644, and one that flapped every 3 s cost 222, where neither had cost any. Each was one run.
Such loss is too little to move a lane, so it lasts, which is worse than 80 ms once. It was undone. A longer run of probes would only lower the loss that gets through.

**Rejected.**
- A surcharge for a held path, as a backup has. Lanes could then not take one beside a base that works.

**Shortened.** The daemon now looks 10 ms after the first event, and not 200. The test's loss fell from 41 datagrams in one earlier run to 8 in each of four, which is 10 ms of its traffic.
This had been rejected, as a look between a `route delete` and its `route add` would stop traffic until the next look, 200 ms later. So the rest between looks is now a debt of up to a second: the first few of a burst
are not put off, and a flood still gets five a second at most (`TestAFloodOfChangesEarnsFewLooks`). The repair of our own device keeps its 200 ms, so as not to race an operator who is replacing a route.

**Two more attempts failed.**
- Looking with no wait at all. On busy cores, 5 runs of 8 still lost 3 to 16 datagrams, where with 10 ms all lost 5 to 56. It was not kept, as it would often look between a `route delete` and its `route add`.
- Getting an error from the send, so that the datagram could take another link. `IP_PKTINFO`, `IP_UNICAST_IF`, `SO_BINDTODEVICE` and a connected socket were tried, each with `IP_RECVERR`. All 32 sends of each succeeded, and only an ARP request left.

**Extent.** A path loses if it is held when its route goes. Lanes are held from a failover until the route is down to one hop, and a tunnel with Nebula until it returns, which [over IPv6 it does not](ipv6-returns-to-a-dead-next-hop.md).
A path is always held on a host with several numbered links, which lost 90 ms to a Laneway and 200 ms to a Nebula in three runs each, with the late look.
No fix is possible short of a look-up with each send, as the kernel announces a change only after making it. Raising the route's metric first leaves the link a route, and lost nothing.

**Tests.** `TestWithdrawingTheNextHopOfAHeldPathLosesNothing` is an expected failure. `TestLanesDoNotLeaveASoundNextHopForALossyOne` failed 3 runs of 3 with the attempt.
`TestWithdrawingANextHopLosesNothingToNebulaOnceTheOtherHasRecovered` has the half that holds.
