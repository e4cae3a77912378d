# Each thread kept its longest backlog for good

**Found by** a soak for K32: `lanelab chaos --duration 60m --hosts 4 --path-mbit 200 --faults paths --seed 5201`, at fb40f2c.

**How it showed.** Resident memory still rose by 0.5 MiB a minute after half an hour, to 119 MiB. A heap profile had 12 MB under `holdCopy`, while `held_packets` was 0.

**A wrong guess.** Those copies go back to a `sync.Pool`, which seemed to explain them. But two more collections, which empty a pool, freed none.

**Cause.** `Inbound.borrowed` was cut to length 0, and its array went on pointing at every datagram of the longest backlog that the thread had released.

**Fix.** It is cleared first. [The soak was then repeated](../memory.md#with-held-datagrams-freed).

**Test.** `TestHeldDatagramsAreFreedOnceDelivered`, in `internal/plane`.
