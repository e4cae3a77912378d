# A review of path control

A reading of `internal/path` and `internal/lanes`, and the fault simulations on 30 to 300 seeds where CI runs 3.
All figures are from the simulation.

## Judging loss

| Problem | Change | Result |
|---|---|---|
| A loss counted once a round trip, but every answer counted against it, so long paths were seldom judged | Answers inside a loss event do not count either | With the next row, the 99th percentile to leave 30% loss at 100 ms fell from 5.8 to 1.8 s, and at 200 ms from over 10 to 2.7 s |
| A lost report made its probes look lost, and a lossy path was left for one that had answered two probes | Each report repeats the latest echoes. The spare must answer 13 in a row | A light flow on 3 lossy paths of 8 was still losing after 3 s in 7 seeds of 100, and then in none of 300 |
| Lossy spares raised the usual loss until a tolerance of 30 to 56% excused every path | Lanes that carry data cleanly bound it, each alone and together | Heavy flows on 3 lossy paths of 8: 8 seeds of 100 failed, and now 3. A path that flaps under slow flows: 2 of 200, and now none |
| The usual loss was counted from misses, which are declared a timeout late, so quick trains hid most of them | It is counted from gaps in each path's answers | 16 clients on one link: 380 moves before the review, and 65 after. Probes for failover and loss take 0.4% of the link, and all probes 2.4% |
| On one full link, each move for loss led to another | Each such move raises the usual loss | 23 moves in 24 seeds, from 63 |

Two wrong turns. Leaving paths with a record of loss out of the usual loss gained next to nothing (7 seeds of 100, from 8). And bounding
it by data, while it was still undercounted, made the 16 clients move 1,500 times: a full queue drops more of the probes
than of the data, which is clocked by acknowledgements.

## Other findings

- Only a host with data outstanding marked its probes urgent, and a replaced tunnel ignored them. So with both directions dead, each end could answer on its dead path for seconds.
- Silence was judged by probes alone. A full queue drops whole rounds while it passes data, and that caused new handshakes.
- The probes that test for loss were not awaited, so a peer that died during a test was sent 50 a second.
- A search for lanes that a firewall rules out cost 10,000 datagrams a minute for ever. With no flow waiting, it now slows down as it ages.
- Loss was counted only when a later datagram on the lane showed a gap. What is unreported for 700 ms now counts too.
- Later lane handshakes were sized for an MTU that nothing had proved, and were repeated at that size. Every batch is now 8 lanes.
- A paused receiver lengthened every wait for a marker by up to 1.5 s. The addition is now at most 16 times the wait.

## The worst failover

`path.WorstFailover` left out the last report of earlier data, and the whole test of a path that still answers. With those, it is under 3 s
for a dead path at any timeout if the first round finds a way, and for a lossy or narrow one up to a round trip of about 140 ms.
These are the median and the worst of 200 seeds, in seconds, for a light flow on one bad path of 8:

| Round trip | Dead | Narrow | 30% loss |
|---|---|---|---|
| 2 ms | 0.09, 0.16 | 0.19, 0.24 | 0.33, 1.4 |
| 100 ms | 0.48, 0.91 | 0.90, 1.1 | 1.1, 2.5 |
| 200 ms | 0.88, 1.7 | 1.6, 1.9 | 1.8, 3.4 |
| 500 ms | 2.2, 3.9 | 4.0, 4.5 | 4.0, 9.6 |

## Left

- In about 1 seed of 60, a lone SYN is moved to another port on the same flapping path, in a good spell, and is lost again.
- An idle base on a lossy path is found only by the first flow that takes it.
- On one bottleneck, 1 seed of 24 still opens 26 lanes.
