# Open: one TCP timeout can outlast 3 s between Laneway hosts

**Found by** earlier chaos runs. Promise B4. An earlier outage can leave TCP with a timeout of seconds, so a tunnel keeps each waking connection's last datagram, its tail, and sends that again.

## Fixed: a narrow path that is left (K16)

A new connection stalled for 3.2 s, in 1 run of 48, though its narrow path was left within 0.2 s.

**Cause.** The tail's three copies were spent on the narrow path. The move sent again only what no report had reached, and reports of shorter datagrams had passed it.

**Fix.** Leaving a narrow path sends all the leg's tails again.

**Test.** `TestLeavingANarrowPathDoesNotWaitForTCPsTimeout`, on a real kernel with `rto_min 20s`, failed 4 runs of 4 before. [Five attempts](../intermittent-failures.md#what-is-left) in the simulation had all passed, as its TCP starts with a short timeout.

## Open

| Form | Cause | Test |
|---|---|---|
| Every path narrows, and the tunnel is fitted | The tail is sealed, so it cannot be sliced. Sealing it anew could deliver it twice, as no report says which datagram was lost | `TestFittingANarrowNetworkDoesNotWaitForTCPsTimeout`, an expected failure |
| A relayed pair's hop leaves a narrow path | By reading, the copies are spent by then, and the pair is not told of the move | Only the chaos test |
| A relayed connection stalls for 3.7 and 4.3 s just after its sender's pause, with none of its segments lost (K17; seeds 241287353 and 125510656) | Not traced | Only the chaos test |

An attempt at K17 paused a relayed sender for 3.5 s and killed its hop's path meanwhile. With 14 connections all resumed within a second, in 3 runs of 3.
With 48, the oldest waited 3.4 s in 2 runs of 2, probably because a peer has only 32 tails. K17 lost no segment, so that is another stall: [TCP's wait after an outage](slow-after-an-outage.md).

`TestPromisesHoldInChaos` reports these as expected failures, if the stall is under 5 s, the connection lost segments for at most 1.1 s,
and it was either opening during a narrow path's fault or relayed and within 10 s of an outage of one of its hosts. Any other stall between Laneway hosts fails it.

**It can outlast that limit, and so fail CI.** At bf418b6, seed 455136391 had a relayed connection stall for 6.65 s. It lost one segment, 1.8 s after its sender's pause of 3.7 s, while a path was narrow.
That looks like the table's second form with a timeout that the pause had lengthened, but it was not traced. `lanelab chaos` on that seed did not show it again, in one run each of that build and 4da4872.
Eight runs at once said nothing, as they starved the machine and its control. The test's limit is unchanged.
