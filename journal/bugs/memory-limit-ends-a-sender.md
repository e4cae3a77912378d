# A busy sender died under a tight limit on its memory

**Found by** two testers, which are models.

**How it showed.** A sender of 32 transfers at 8.6 Gbit/s grew from 38 to 210 MB, and 0.2.0 to 197 MB. With `RLIMIT_DATA` at 300 to 380 MiB it started, and died of "out of memory" under that load. So did a sender of 200 transfers at 400 MiB.
That limit counts all that is mapped, which was 170 MB when idle.

**Cause.** The tables had fixed bounds, of which `repair_bytes` alone is 512 MiB each way, and Go cannot recover from a refused mapping. Each busy worker also adds buffers.

**Fix** (`daemon/heap_limit.go`). At its start and every 2 s, the daemon reads the least of the machine's memory, its cgroups' limits and what `RLIMIT_DATA` leaves. Go's soft limit is three quarters of that.
Each table of packets may take an eighth, and so may the workers' buffers, at 4 MiB a worker. Under 1 GiB streams use no huge pages, since one buffer keeps its whole 8 MiB.

**Wrong guess:** that the tables were all of it. With those at 4 MiB the daemon still died, and without the limit it grew by 61 MiB. About 25 were buffers for reading sockets, outside Go's heap, and most of the rest were sealed batches.
With two workers in place of eight, it grew by 13 to 19 MiB in ten runs.

**Cost.** In the test, with 50 MiB for the heap, 32 transfers carry 1 to 3.6 Gbit/s on four shared cores, and TCP resends what finds no room. A host with 4 GiB or more is unchanged.

A tester's `v-core-small-host-loses-its-repair` shows a second cost. One peer may have half a table, and a sender whose share is full gives up repair, so CUBIC meets the path's own loss.
The eighth was at first rounded down to a power of two, which took up to half of it away. It is now rounded to 1 MiB. With 8 transfers at 200 Mbit/s, 200 ms and 1% loss, on shared cores:

| Sender's memory | Mbit/s at first | Now |
|---|---|---|
| 8 GiB | 170 to 180 | Not run again |
| 250 MiB | 56 to 75 | 137 and 145 |
| 128 MiB | 71 | 80 |

So a small host is still slower on a long lossy path, with about half its memory or more unused. A receiver with 32 MiB fell from 85 to about 6 Mbit/s in one run, which this does not change.
A larger part for `repair_bytes` was not tried, as it would take from the margin that keeps the daemon alive.

**Not covered.** The limit of a cgroup is taken to be the daemon's alone, and `RLIMIT_AS` is not read. Tunnels and flows are not cut, so a hub still needs room for its peers.

**Tests.** `TestASenderOutlivesALimitOnItsMemory` leaves a daemon 32 MiB more than it has when idle. It now waits until the daemon has seen the limit, and also requires that the transfers end byte-exact.
`TestAMemoryLimitIsReadFromEitherKindOfCgroup` reads made-up files. No daemon was run in a real cgroup with a limit.
