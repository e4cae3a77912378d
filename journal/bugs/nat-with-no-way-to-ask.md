# Partly open: a dead path into a NAT, with no way to ask for another

> **Open: traffic stays down.** A NAT can hold an idle host on a dead path. Give it two Laneway lighthouses and `punchy`.

**Found by** a model's reading, while [light traffic into a NAT](light-traffic-into-a-nat.md) was mended. So were [two NATs whose path is dead both ways](two-nats-dead-both-ways.md).

**How it showed.** A pair is idle, its path dies, and the host outside the NAT speaks first. With no lighthouse, nothing passed until the host inside sent. If the lighthouse's path was dead too, it took until the host's next report.

**Cause.** Nothing reaches the host inside, which alone can open a path.

**First attempt.** A probe every 2 s on every idle tunnel passed 6 runs of 6. But idle tunnels then send sealed packets and are no longer dropped as inactive, and two tests of that failed.

**Fix.** A host with `punchy.punch` shows each Laneway in its `static_host_map`, which has its lighthouses, three more paths, once, and keeps them open with punches. With no lighthouse, 198 of 200 simulated runs now resume in 3 s. The other two were not traced. With the lighthouse's path dead, 40 of 40 do, where none did.
On real daemons, a transfer to such an idle host took 0.4 s in two runs. Before the fix it had not ended in 9 s.

**A gap in the fix.** The peer forgets those paths when the tunnel roams, and they were not shown again. The `vnat` tester, a model, measured 9.5 s after a NAT changed its address or restarted (`vnat-spare-paths-lapse`).
Three are now shown anew when the peer's Hello names other search ports, as it nearly always does after a roam. Both cases take 0.4 s. The test is `TestIdlePathIntoANATIsLeftAfterItsAddressHasChanged`.

**A regression,** from the same tester (`vnat-spare-punches-count-as-drops`). Where only `listen.port` has a route, each such punch counted as a `forbidden` drop. Only permitted paths are now punched.
The test is `TestOnlyPermittedPathsAreKeptOpen`.

**Cost.** Three more sessions in the NAT for each such tunnel, and three one-byte datagrams at each check. A host with no NAT pays too, as it may have a firewall. With two Laneway lighthouses, one spare path does in place of three.

**Still open.** All four paths may be dead, as one in 512 are with one path of eight. The peer may miss the three probes, and forgets them at an upgrade.
A Nebula lighthouse has only one path.

**An attempt at the cause: a keep-alive that asks for an answer.** `Standby` was made to send one awaited probe at each routine check, in place of the three spare paths.
Each row has 60 simulated runs, with both kinds of NAT and no lighthouse. "Never" is not within a minute.

| Idle host sends | One path dead: median, worst | Seven dead: never | Datagrams and bytes a minute, both ways |
|---|---|---|---|
| Punches on four paths, as now | 0.5 s, 0.5 s | 42 | 44; 44 |
| A probe at each check, 5.5 s apart | 2.7 s, 5.7 s | 17 | 22; 1,700 |
| A probe every 2 s | 1.3 s, 2.1 s | 17 | 60; 4,700 |

It was not kept. At the routine interval it breaks the promise in 25 runs of 60 with one dead path, which is far likelier. At 2 s, 10,000 idle hosts would send a lighthouse's control goroutine 5,000 probes a second.
**The guess that it would cure the bug was wrong too.** 17 runs never resumed. They were not traced; [a search with no data behind it](nat-and-most-paths-dead.md) probably opens too few paths.
The cure needs probes that the data threads answer, a host that knows whether it has a NAT, and a wider search, together.

A host now knows whether it has a NAT, and a sender's [call through a lighthouse](../nat-traversal.md) takes that lighthouse's spare paths too, which nothing did before. The test has no lighthouse, and still misses in 85 runs of 120.

## The outage now ends

With no lighthouse, it lasted until the host's next poll, up to 11 minutes later. A host that knows that it is behind a NAT now probes the way in from each idle Laneway in `static_host_map`, at each routine check (`mesh/way_in.go`).
The spare paths stay, so one dead path is left as soon as before. A probe with no answer has the host listen, and so search.

The probe is the one that watches an idle Nebula: an unknown index, which draws a recv_error. That avoids the four faults of [the keepalives](../nat-keepalives.md#why-it-was-taken-back), as 0.2.0 answers it and nothing is handed over.
A sealed probe was rejected, since it would keep the peer's `tunnels.drop_inactive` from ever applying.

These are 100 simulated runs each, with seven paths of eight dead.

| The NAT | The server speaks | Over 3 s: before, now | Over 100 s: before, now | Worst now |
|---|---|---|---|---|
| Keeps ports | As the paths die | 67, 36 | 67, 0 | 6.4 s |
| | 30 s later | 67, 0 | 66, 0 | 0.01 s |
| Draws ports | As the paths die | 77, 63 | 77, 14 | Over 2 minutes |
| | 30 s later | 77, 40 | 77, 22 | Over 2 minutes |

What is left in the last two rows is [a search that misses](nat-and-most-paths-dead.md).

On real daemons, with all four ways in dead, the hub reached the host in 0.8 s in one run. With 0.2.0 it had not in 25 s.

**Cost.** One datagram in 5.5 s for each such tunnel, and the four recv_errors that answer it. Beyond 5,500 such hosts, they use up a hub's budget of those, and the rest fall back on a sealed probe. The peer counts each probe as an `unknown_index` drop.

**Still open.** The fault is found up to 5.5 s late, or by the next update if the peer is a lighthouse. A peer that sends no recv_errors is not watched.

**Tests.** `TestIdleHostBehindANATFindsThatAllItsWaysInAreDead` failed before. `TestIdlePathIntoANATIsLeftWithNoLighthouse` and `TestIdlePathIntoANATIsLeftThoughTheLighthousesIsDeadToo` failed on every seed. `TestIdlePathsIntoANATAreLeftThoughAllAreDead` is an expected failure.
`TestIdleTunnelSendsOnlyPunches` now holds each of exactly four ports to the count that it allowed the one.

**A cost,** measured by a tester, a model: each dead peer now holds about 50 NAT sessions for minutes. Six took 310 to 435 behind a NAT that keeps ports, where 0.2.0 had 10 to 21 after 30 s.
