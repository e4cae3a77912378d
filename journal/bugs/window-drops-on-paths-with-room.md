# Partly open: a new or shrunken window drops TCP on a path that was not full

> **Open: packets are reordered or lost.** Delay at a busy relay or receiver can pass for a full path, so that a transfer's queue drops TCP segments.

**Found by** testers and a developer, all models, with [`audit-chaos`](../checks/chaos-on-fresh-seeds.md): seeds 88108, 88109, 88112, 920002 and more.

**How it showed.** Transfers of 2 or 8 Mbit/s, on paths with no limit and no loss, lost up to 190 segments a run as `window_queue`.

**Causes,** from a build that logged each drop and each round.

1. A stream's queue took its window for the path's rate. It dropped what that could not send in 200 ms and two round trips, even if the window had had no sample yet, or was still doubling.
2. A route that grows longer, or a busy host, looks like a queue. The window halves for a few rounds before it competes, and the same rule dropped the backlog.
3. Two samples on either side of a pause passed for the spacing of a bottleneck. That ended the start at 2,800 bytes, on a leg that was carrying 250 kB/s, and growth from there took seconds.

**Fix.** The queue drops only once the path is `Saturated`: it has lately overflowed, or the window has long been the limit without growing. That takes 8 rounds if it holds a queue near its target, 16 with no queue, and 32 with a long delay that does not answer to it.
Until then a packet may wait 1 s and four round trips, within the peer's share of memory. ECN marks are as before. A bottleneck's spacing is discarded if the path has carried more.

| Tried | Result |
|---|---|
| Every round with a standing queue counts alike | 88109 and 920002 were clean. Three other seeds still dropped at the eighth round, with a level delay of 14 to 50 ms |
| Any queue of over 4 ms counts for little | A full path of 4 Mbit/s at 80 ms was found only after 2.6 s, since one datagram takes 2.6 ms there. The limit now follows the leg's rate |
| Only the legs say whether a stream is congested | After [a failover to slower paths](../slower-failover.md), a stream that had dropped packets moved to a new leg, and its retransmissions waited 1.2 s. One transfer of 240 stalled for 3.4 s. So a stream also stays congested after a drop |
| Only rounds with a queue count, and a stream forgets a drop once TCP has resent it | **This landed, and was a regression,** which a tester, a model, found. On a lossy or long path that was full, the queue was seldom seen, and the transfer waited for about a second for good. At 10 Mbit/s, TCP's round trip went from 0.15 to 0.7 or 0.9 s at 40 ms and 2% loss, and from 0.6 to 1.5 or 1.8 s at 300 ms. Now any round counts in which the window is the limit and does not grow, and a drop is remembered for 30 s. On the tester's four links, the medians are within 14% of those before any change |

In that failover, the median, 90th and 97th percentile and worst stalls were then 0.61, 0.98, 1.24 and 1.84 s, of 400 simulated transfers. Before, 240 had 0.62, 0.96, 1.19 and 1.90 s.

**Cost.** A full path that loses nothing slows a TCP without ECN later. At half the offered rate, the first drop came after 0.36, 0.44 and 1.6 s at round trips of 2, 20 and 80 ms, against 0.17, 0.24 and 0.20 s. Only that flow waits meanwhile.

**What is left.** On starved cores, a relay or a receiver adds 5 to 20 ms that come and go. The window stays small for dozens of rounds, as it would on a full path, and the queue then drops.
With the machine's load at 80, seeds 88112, 917337 and 920002 still did so, and 88109 did not. All four had been clean with the rule that was a regression. The cure would be to tell the hosts' delay from a queue, which the sender cannot see at a relay.
After loss that passes for an overflow, a path also counts as full for 8 to 12 s.

**Tests.** `TestADelayThatWandersCostsAStreamNoPacket` is an expected failure. Four of ten seeds drop in its model, and it has one of those. `TestAWindowThatIsTheLimitAndDoesNotGrowHasSaturatedItsPath` holds the repair of the regression.
The fix is held by `TestAPathWithRoomCostsAStreamNoPacket` and `TestAFullPathThatLosesNothingStillSlowsTCP` in `internal/repair`, and `TestAPauseDoesNotEndTheStartAtATinyWindow` in `internal/window`.
`TestAFullQueueKeepsRetriesAndTheNewestPacket` filled the queue of a leg that had measured nothing. Its path now marks first, and what it requires is unchanged.
