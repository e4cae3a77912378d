# Seen once: a Nebula's tunnel followed a change of routes after 2.08 s

**How it showed.** `TestRoutingTableIsObeyed` failed once, on a machine with two to three runnable threads for each core. After a next hop was deleted, 66 datagrams left by the old link beyond the 2 s that are allowed. None was lost.

**Not traced.** With the wait taken out of the test, the datagrams on the old link give the time that the move takes. On the same crowded machine:

| Build | Runs | Time to move |
|---|---|---|
| da8302b | 6 | 0.29 to 0.41 s |
| With the peer's path record | 46 | 0.40 to 0.82 s |

So the move is slower than it was: a cheaper link is now probed until its loss is known, and those probes go one after another. A Nebula that answers each in 30 ms would use up the limit.
That is a guess. The other is that the look 10 ms after the event saw the old routes.
