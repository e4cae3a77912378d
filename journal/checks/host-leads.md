# Leads about the host, and a drill that failed under load

A model followed these up, on four cores of a shared machine.

| Lead | Result |
|---|---|
| An IPv6 host route by a link with no carrier left the tunnel dead | The kernel alternates between that route and the default, unannounced. The tunnel now follows it: the longest stall was 3.1 to 3.3 s in three runs, and 3.1 s between Nebulas |
| SIGSEGV with `RLIMIT_DATA` at 100 MB | Repeated, in Go's collector. The idle daemon had mapped 170 MB, of which 26 were resident, so that limit refuses every further mapping |
| Restarts took 7 to 12 s at a load of 250 | No change since b7a7fb0 was seen. Medians then and now: start 0.13 and 0.16 s (12 runs), SIGKILL 0.23 and 0.27 s, SIGTERM 0.12 and 0.10 s (6 each). Nebula took 0.04, 0.08 and 0.09 s |
| One stall of 5.2 s after an IPv6 change of address behind a firewall | Not tried again. A tester's 56 tries had not repeated it |

## The drill

`TestDrillOnThreeMachines` with seed 535489830 once left two restarted hosts with no answer at the end. Beside 20 to 24 busy loops it failed 1 run of 7, for one mixed pair.

In that run every restarted host had been answered within 3.7 s, so the daemons did start. At the end, the slowest other pair of each kind took 3 to 4.7 s, Nebula's own too, against 0.2 s in the other runs.
That suggests a stall of the machine or of the lab, but no logs were kept, and the six runs that kept them passed. The cause is not known.

A failure on a busy machine was [traced to a slow restart](../bugs/drill-pings-from-a-host-that-is-down.md), but had another symptom.

The drill's last pings have only `--settle` less a second, here 11 s, although the verdict speaks of a minute.
