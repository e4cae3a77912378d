# A server with about as many paths as clients

**Problem.** From 20 busy tunnels a host's schedulers mostly rest, since a large crowd fills every path by chance. With 30 clients on 32 paths that [left a third empty](busy-server-timed.md#as-many-paths-as-clients).
Never resting cured it, but doubled the control traffic, and gained nothing where paths were full.

**Decision.** The tunnels tell each other what they find. When any of them sees an empty path that would carry more than its lane does, those whose transfers are slow stop resting for a second, and send trains five times as often.
Hosts that run late rest all the same.

`TestBusyServersClientsTakeEmptyPaths` has 30 transfers on 32 paths. The other test has 100 clients on 8, where nothing can be gained. Each row adds to the last.

| Change | Paths taken after 5 s | Control datagrams a second: 30 clients | 100 clients |
|---|---|---|---|
| None | 22 to 26 | 2,000 | 1,700 |
| Slow tunnels act on any tunnel's finding | 25 on one seed of three | | |
| Rests are of random length. Transfers that began together had all looked at once, and then none for 4 s | 30, on 5 seeds | 1,800 to 2,800 | 1,500 to **2,900** |
| An empty path must have about the least round trip. One that was first probed in a queue had passed for empty | 30, on 8 seeds | 1,700 to 2,800 | 1,500 to 1,900 |

A lossy path is empty too, and passes one proof in 100. On 1 seed of 16, `TestBusyServersClientsLeaveFaultyPaths` found a transfer back on one. So all rest as before, for 10 s after any tunnel's failover.

The first row's datagrams are from the earlier entry. The last row's price is that a path over 5 ms longer than the quickest wakes no other tunnel.

## The result

`star` has 30 clients on 32 × 20 Mbit/s. In `simbench` it had 85 to 93% of the ideal on four seeds, and has 96 to 101 on four fresh ones.

**Real daemons show the gain if they have the cores.** On ten, `lanelab bench star` carried 0.48, 0.46 and 0.50 Gbit/s at 74acca17, and 0.54, 0.54 and 0.55 at 7586610e, in turn on seeds 584579706 to 584579708.
A first trial carried 0.38, 0.42 and 0.41 Gbit/s before, and 0.40, 0.36 and 0.47 after, of about 0.55.
But its 31 daemons had four cores, and over half of the lab's packets were overdue. Hosts that late rest by design.
