# Open: some lanes stay down when 900 peers share one NAT

**Found by** `check-storm --control` with `PEERS=900 WAIT=40`. After 40 s, 165 and 603 of 7,200 lanes were still down. Their base tunnels were up.

**Wrong guess.** None of the hub's own ports gets through a NAT, so we took it that its lost probes used up its budget. The simulation does not bear that out. With 900 peers, each behind a NAT of its own, all lanes were up after:

| Case | Seconds |
|---|---|
| No loss | 5 |
| A hub that needs 40 µs for each datagram, and drops what waits 30 ms | 12 at most, as with no NAT |
| 10% lost on every path | 16 at most |

**What is left.** The simulation has no NAT that hosts share, so running out of its ports or sessions is still the likeliest cause. The real case needs 32 idle cores, and was not run again. No test shows it.
