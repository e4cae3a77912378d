# Open: on long round trips a failover takes over 3 s

> **Open: flows take over 3 s to resume.** A search for a path is slow at long round trips.

**Found by** earlier simulations (K21). A model measured it again, with a flow of 50 datagrams a second and 40 seeds for each cell.

| Round trip | Over 3 s with one dead path: to Laneway, to Nebula | With seven dead of eight |
|---|---|---|
| 300 ms | 0, 0 | 23, 17 |
| 500 ms | 4, 0 | 37, 37 |
| 600 ms | 4, 2 | 38, 39 |
| 750 ms | 40, 11 | 40, 40 |

It begins below that. On real daemons with seven paths dead of eight, a tester (a model) saw 5 and 6 of about 24 stalls last 3.4 to 5.2 s at a round trip of 150 ms, and none at 70 ms: `vhost-seven-dead-at-150-ms`.
With a rate cap, 5, 6 and 11 took over 3 s, and 6 at b7a7fb0. Five labs shared two cores.

**Cause.** Between Laneway hosts the quickest failover takes about four round trips. Each round of the search that finds nothing adds a timeout, and the first rounds try only two to four ports.

**Mended for one dead path between Laneway hosts.** Where the least round trip is over 350 ms, the first two rounds send a full-size probe beside each small one, which saves a round trip.
At 750 ms the misses went from 40 of 40 to none, or to 3 if only the first round did so. It costs about six full-size probes for a search, and leaves the budget's reserves alone.
Doing so in every round from 250 ms cut the misses with seven dead paths, at 300 ms, from 24 to 9. That was not kept, as it would send a paused peer 60 kB from each sender.

Two first rounds of 21 ports, where the least round trip is over 150 ms, cut the test's misses from 63 to 50 of 80. That was not kept: a standing queue looks like a long path, so they would go to overloaded peers too.

**Mended for many dead paths between Laneway hosts, up to about 400 ms** (`catchUp` in `path/search.go`). Rounds were paced by their count, so the 42 ports took six round trips, and the peer's own search for a way back took as many again.
A round that follows an unanswered one now has all the ports that a search on a short path would try before its answers are back. So does the first round of a host whose peer has said that it hears nothing.
The later rounds are narrower by as much, so a silent peer is tried on no more ports, only sooner.

| Round trip | Over 3 s with four dead, of 100: before, now | With seven dead | Median with seven |
|---|---|---|---|
| 150 ms | 0, 0 | 0, 0 | 1.5 s, 0.7 s |
| 300 ms | 1, 0 | 40, 0 | 2.8 s, 1.4 s |
| 500 ms | 13, 1 | 67, 5 | 3.6 s, 2.1 s |
| 750 ms | 24, 14 | 83, 53 | 4.7 s, 3.2 s |

A first version let the rounds after a wide one go back to 4 and 8 ports, though the peer was known to be alive. It missed once in 100 at 300 ms.

**Why it is open.** With a narrow first round a failover takes over four round trips. The rest needs a move before the new path is validated. A search for a Nebula is paced as before.

**Test.** `TestLongPathIsLeftInTime` requires it for one dead path at 750 ms, and for seven at 300 ms, which failed before. Seven at 750 ms is an expected failure.
