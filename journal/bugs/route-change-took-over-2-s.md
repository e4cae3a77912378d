# Fixed: a Nebula's tunnel followed a change of routes after over 2 s

**How it showed.** `TestRoutingTableIsObeyed` failed by chance on a crowded machine. After a next hop was deleted, datagrams left by the old link beyond the 2 s that are allowed. None was lost.

**Cause.** A cheaper link is probed until its loss is known. That took 173 probes, which left one at a time, at least 10 ms apart. Commit da8302b, which asks less of a link, moves in 0.3 to 0.4 s.

**Fix.** Once a link that has never failed has answered eight probes, the rest leave eight at a time.

| Version | The test failed, eight at a time on two cores | |
|---|---|---|
| One at a time | 35 of 64 | |
| Bursts for every link, after 24 answers | 0 of 40 | A link that loses in bursts of 50 ms was taken again |
| **Bursts for a link that has never failed** | 0 of 40 | |

**Wrong guess.** That the look 10 ms after the kernel's event saw the old routes.
