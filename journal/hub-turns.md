# A hub finishes what it has begun before it admits more

**Problem.** With 8 cores, 10,000 peers took 3.5 to 3.9 s to arrive and 5.9 to 6.7 s to return after a crash. A path that died just afterwards left hundreds silent for over 3 s. The plan was to shard `lanes`.

**Method.** `lanelab crowd --hub-cores 8` on a quiet 32-vCPU AMD EPYC VM. `experiments/shards/trace-turns.patch` counts the control goroutine's work in each half second.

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

## Bookings

With that, 10,000 took **5.1 and 5.2 s**, and the hub was nearly idle for the last two. A caller that finds the queue full is given a time, which was reckoned from the first few handshakes.
Those are now slow, as the rest are being told to wait. The estimate now starts from 1,024 usual ones. By the code, about half of 50,000 also found no time left and were told nothing, so each tried 60 ports. They are now put off too.

## Off the control goroutine

It then ran for 1.68 s in 2 s, for about 5,000 arrivals. `lanes` was a third of that, and its steps 15%. **So `lanes` was not sharded: that could gain an arrival a third at most, and other work was cheaper to move.** These were moved, and timed only together.

| Work | s | Now |
|---|---|---|
| Deriving and expanding keys | 0.22 | In the handshake's job |
| Judging the route to a caller | 0.26 | With its look-up |
| Waking the goroutine that releases each tunnel's first packet | 0.16 | Once in 4 ms, while behind |

## Figures

10,000 peers and 8 cores, in turn with e3a2b90a. **The VM lost a quarter of its time to neighbours**, most of it in the first round, where the generator ran 2 to 3 s late and was the limit. In our other two runs it was at most 0.2 s late.
The build had `experiments/shards/trace-turns.patch` and `tell-once.patch`.

| | Target | e3a2b90a | Now |
|---|---|---|---|
| All arrive, s | 3 | 8.0, 7.5, 5.9 | 6.6, 3.4, **2.7** |
| All are back after a crash, s | 3 | 12.0, 10.0, 10.3 | 7.0, 4.9, 4.6 |
| A path dies: the longest silence, s | 1.5 | Over 4 in each | 2.04, 1.85, 1.84 |
| Peers silent for over 3 s then | | 2,362; 1,033; 119 | 0, 0, 0 |
| And for over 1.5 s | | | 512, 113, 8 |

- **After a crash** peers learn of it by their next ping, and 9,980 were back 2.5 s after the first. The last 20 took 1.5 s more, at an idle hub. They were not traced. An earlier build on a quiet VM took 3.6 and 4.5 s.
- **A dead path** costs at most 1.3 s in simulation, with 2,500 peers. The guess for the rest is timeouts that were measured during the arrival, as pings give no later samples.
- **At a relay,** one run each on a quiet VM before the bookings' fix, and on the noisy one: 6.6 and 10.5 s to arrive, 5.7 and 11.1 s after a crash, and a silence of 3.0 s in both.
- **On one core,** of a VM with a load of 60 to 150, 5,000 arrive as fast as at 534d8a29: 4.0 to 4.3 s. **6,000 were slower:** 5.1 to 8.5 s against 4.6 to 7.4, and after a crash 6.5 to 9.9 s against 5.4 to 6.8.
  The hub now sends the echoes and reports that it used to drop, and a dial that passes 5.5 s waits for the next ping. Neither is proved to be the cause. Telling each peer of the restart only once (`tell-once.patch`) did not help. [Later runs](fifty-thousand-hosts.md#one-core) found no difference.

## 50,000 at a lighthouse: missed

Each pings it once a second, and half ping another that they find there. The target is 15 s, 20 s after a crash, and 1.5 GB.

| Build | VM | All in | After a crash | Memory | The generator |
|---|---|---|---|---|---|
| Before the turns were changed | Quiet | Never settled: 121,000 tunnels | | 4.8 GB | Saturated by its own searches |
| 44038c80 | Quiet | 46 s | 40 s | 1.75 GB | 71 to 83% busy, and 1.5 to 4.5 s late |
| With all of the above | Noisy | 42,520 after 70 s | | 1.7 to 1.9 GB | 80% busy, and 5.5 s late |

Once all were in, the second row was steady on 3.3 cores, with no ping lost, and `status` took 4.8 s. No other command was timed at this size.
The control goroutine is 100% busy throughout an arrival, so it is the limit. Once all are in it is a third busy, mostly with their pings. Callers that wait send 10,000 to 70,000 messages a second. As tunnels come first, handshakes fell to under 1,000 a second.
**Here shards would pay.** Settling a ping on the data path's threads would be the first step, and answering a waiting caller there the second. [Shards were built](fifty-thousand-hosts.md), and paid less than that.
