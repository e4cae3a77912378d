# Open: a busy sender dies under a tight limit on its memory

**Found by** two testers, which are models.

**How it shows.** A sender of 32 transfers at 8.6 Gbit/s grows from 38 to 210 MB, and 0.2.0 to 197 MB. With `RLIMIT_DATA` at 300 to 380 MiB it starts, and dies of "out of memory" under that load. So did a sender of 200 transfers at 400 MiB.
That limit counts all that is mapped, which is 170 MB when idle. A cgroup's limit was not tried.

**Cause,** by reading. The tables have fixed bounds, of which `repair_bytes` alone is 512 MiB each way, and Go cannot recover from a refused mapping. What makes up the growth was not measured.

**No fix was tried.** One would read the limit at the start, and scale Go's soft limit and the bounds of the large tables to it.

**Test.** `TestASenderOutlivesALimitOnItsMemory` leaves a daemon 32 MiB more than it has when idle. It is an expected failure.
