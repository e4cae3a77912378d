# Open: one TCP timeout can outlast 3 s between Laneway hosts

**Found by** earlier chaos runs. It has two forms, and neither has been traced.

| Form | Seen |
|---|---|
| A new connection's first flight meets a narrow path, which is left within 0.2 s (K16) | 3.2 s, in 1 run of 48. [Four attempts](../intermittent-failures.md#what-is-left) to simulate it all passed |
| A relayed connection stalls just after its sender's pause, with none of its segments lost (K17) | 3.7 and 4.3 s, with seeds 241287353 and 125510656 |

No new fix was tried.

**Test.** `TestPromisesHoldInChaos` has a fresh seed, and so failed for these by chance. It reports them as expected failures, if the stall is under 5 s, the connection lost segments for at most 1.1 s,
and it was either opening during a narrow path's fault or relayed and within 10 s of an outage of one of its hosts. Any other stall between Laneway hosts fails it.

A fifth attempt to simulate K16 failed too. On 40 seeds, 64 connections of each of three sizes opened in both directions as the base's path became narrow, and none stalled for over 0.34 s.
The simulated TCP starts each connection afresh, so it cannot show the suspected cause, a round trip that Linux has cached.
