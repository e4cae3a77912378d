# A hub finishes what it has begun before it admits more

**Problem.** With 8 cores, 10,000 peers took 3.5 to 3.9 s to arrive and 5.9 to 6.7 s to return after a crash. A path that died just afterwards left hundreds silent for over 3 s. The plan was to shard `lanes`.

**Method.** `lanelab crowd --hub-cores 8` on a quiet 32-vCPU AMD EPYC VM. A patch counted the control goroutine's work in each half second.

## The cause: timers starved

| Half second of an arrival | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Tunnels | 2,349 | 5,081 | 7,152 | 8,650 | 9,997 | 10,001 |
| Steps of their drivers | 512 | 768 | 512 | 384 | 1,792 | 20,965 |
| Lane control messages read | 6,897 | 10,374 | 14,693 | 25,318 | 42,535 | 32,272 |

A turn ended up to 512 handshakes, read up to 8,192 events, and fired **128** timers. So it took 125 ms, and of the six steps that each new tunnel needs, a twentieth ran.
Only a step echoes a probe. Every new peer so met a hub that answered its pings and none of its probes, and searched. Their probes then took the turns.
The hub also told them all that it ran 0.7 s late, which slowed every failover for the next 5 s or more.

Now a turn ends 16 handshakes, and while timers are overdue only one turn in eight ends any. A caller that has been told "later" costs nothing while it waits.
[An earlier trial](late-hub.md#what-failed) of this showed no gain, on one core, where the control goroutine was not the limit.

## Work that bought nothing

| Change | Alone |
|---|---|
| A tunnel ticked every 20 ms for 0.7 s, only to count a datagram as lost. It now sleeps until then | A light failover took 95 steps at the end that moved, and takes 25 |
| An exchange of pings needed 0.7 s since the last report had *left*. It is now since the data that the report covered | In simulation, with a hub stopped for 400 ms of each 450, 496 control datagrams a second became 316. With 300 ms, no change |
| A Laneway's tests and lighthouse messages go by the outbox, which has a goroutine for each four cores | Not timed apart |
| Routes are looked up by as many, on sockets of their own. What finds their queue full is dropped, where the control goroutine used to look it up itself | That was 18 to 23% of the goroutine |
| It counts as behind while it is two thirds busy, and no longer only after 20 ms with no rest | Sends were 36% of it after a path's death |

## A lost ping

With a ping each second, one that is lost is a silence of 2 s however quick the failover is. ICMP is now [sent again by the new path](copies-at-a-failover.md), as UDP was, so the silence is a second and the failover's own time.
