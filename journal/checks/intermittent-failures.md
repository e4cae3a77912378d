# End-to-end tests that failed now and then

Each failure was first made frequent, with 3 to 8 copies of its test on 5 cores and fresh seeds, and then traced. Lab rates are under that load, so they are above a quiet machine's.

## A download took 77 of a NAT's sessions

`TestADownloadOnOnePathTakesFewNATSessions` allows 24. The traces showed four causes.

| Cause | Sessions | Mend | Its own test, before and after |
|---|---|---|---|
| Slow start overflows the queue as the server tries its lanes' paths at full size. A search never tried a path twice, and after four rounds it asked the client to open two sessions for each port that had not answered | 69 to 78 | Once every path that answers has lost a full-size probe, they get another. A punch is asked for only if too few answer | Simulation: 30 of 30 fail, 0 of 60 |
| Each late report began a search from two new ports, so a long download worked through the pool | 2 or more each time | A failover first draws the routes that have answered | Simulation, 30 pauses of the server: 81 to 89 sessions, and at most 24 on 60 seeds |
| A lane that had just moved had its old path's loss and its new path's lack of neighbours, which together look like a policer | 31, 32 | That is judged before the moves, and only if no lane is in a queue | Unit test. `policers` stays at 99.9% of the ideal |
| Busy cores let one probe overtake another twice, which proved two queues | 31 to 36 | A punch for more candidates needs three | Unit test |

| Lab | Failed |
|---|---|
| Before | 27 of 80 |
| With the first two mends | 4 of 65 |
| And the third | 3 of 143 |
| And the fourth | 0 of 192 |

For the fourth we first required that two queues last for 200 ms. By then the whole pool had been tried and held down, so no punch left for 2 s, and 15 of 40 downloads over eight paths missed some.

## Lanes stayed down with seven paths of eight dead

Loss in the fault made every lane look full, so the pair grew to 19 to 24 lanes. Each lane needs a route of its own, and only about 16 of the pool's 128 hash onto the last path.
By the binomial distribution, even the first eight lanes lack routes about once in 250 times.

A search for lanes' paths that has tried half the pool now also pairs our pool with the peer's ports that it has heard from. One that still finds paths does not count as exhausted.
In the simulation, 24 lanes were not all up after 15 s on 29 of 30 seeds, and now on none of 150. In the lab the test failed 2 times of 26, and then 0 of 24, which alone proves little.
The two changes were not measured apart. Starting only once as many routes as the pool has had been tried failed on 4 of 60, as routes in use are never tried. The needless growth was [mended later](../lasting-evidence.md).

## A fast path was found and not taken

Any change in the order of ports redraws `slow-paths` with BBR, whose test failed for that. The weakness was old: the transfer was still slow after 3 s on 35 of 600 seeds.
A look had timed a fast path, but a false failure had put it on probation, and turns then came only as rarely as looks.

Such a path now keeps its place among those to be proved, and a turn is taken for it. Eight of the ten that were left in the first 600 seeds had looked only at slow paths, about 15 times each.

## Faults of the tests

- **`TestUpgradeIsInterruptedAtEachStep`** once killed a daemon before the load had bound its sockets to that daemon's address. It now waits for the load to flow.
- **`TestMounts`** failed a full run with `close the lab: exit status 1`. Killing `unshare` only signals Samba, whose children still wrote as their directory was removed. The server is now itself the first process of its PID namespace, which the kernel reaps last. A test with eight busy writers failed so before, and passes 100 runs of 100.
- **`TestRandomChangesToTheRoutes`** failed 5 of 40 runs on busy cores. An IPv6 address is tentative until a kernel worker has run, even on loopback, so the kernel's choice of source changed between two of the test's questions. With `nodad` it failed none of 40. No check was changed.
- **`initdb` was killed** in one full run, with `caught signal`. A child that is to end with this process is signalled when the *thread* that started it ends, and Go ends each thread that has entered a namespace. The server kept its thread, but `initdb` and PgBouncer did not. Now all three do. A test that ends threads meanwhile failed 20 runs of 20 before, and none after.

## One UDP flow never resumed after its sender's restart

`TestTrafficResumesAfterAHostFault` showed it once, on busy cores. A loop of restarts under 48 flows showed it 2 times in about 340. The new daemon knew 55 of the 56 flows, and had dropped nothing, so that flow never reached the device.

The daemon added its address, and then its network's route. In between, sockets that were bound to that address sent by the default route, in clear. We suspect that one which looked its route up just as ours was added kept the old one, under the new generation. A stopgap route now precedes the address.

**That cause is not proved.** The same loop then showed none in about 640 restarts, but a variant of it showed none in 600 with either build. A script that only changed routes under busy senders showed none in 86.

## What is left

- A daemon twice did not answer `status` within 3 s, some seconds after its last tunnel had closed: in `TestNoOrphansWithLaneHandshakesInFlight`, and in 1 of 14 chaos runs. Both machines ran other labs, and in the first `TestDrillOnThreeMachines` also failed, as its daemons took over 10 s to start. So the kernel's lock on devices is suspected, but we found no way from `status` to it. It did not recur in 17,825 further calls.
- **`TestTransfersOnFullPathsOutliveThreeDeadOnes`** left one stream unfinished in 1 run of 76, and in one full run. `ss` showed BBR pacing it at 31 kbit/s on an idle network, with its window open, and it kept that rate for 14 s.
  That matches BBR's model of a policer, which holds for 48 round trips. With no tunnel and no faults, 25 runs did not show it. Letting CUBIC finish such a stream was tried, and [taken out again](test-audit.md#from-2b1805d-to-f58a9f0).
- The same test of three dead paths stalls for over 3 s when it is short of CPU: in none of 12 runs with 5 copies on 5 cores, 1 of 32 with 8, and 7 of 32 with 13. With
  [its tails mended](../full-queues.md#tails-that-were-never-repeated), it is 1 of 26 with 13.
- `TestOrderAcrossMoves` lost 29 to 67 datagrams in 3 of 60 cases with two labs or so to a core, and in none of 30 at `537169c`. In the one trace with late drops, no repeated tail had passed anything. The cause was not found.
- Nebula 1.9.5 once sent a recv_error for its live index in `TestNebulaPeerGetsOnePlainTunnel`, while its socket overflowed. It answers a repeated tail so, but that was not traced.
- With modest load both ways, three paths were killed, then four others, then all but one of those, for 4 s each and 1 s apart. Flows stalled for over 3 s, and up to 4.4, in 3 of 16 runs with four copies on 4 cores (6 of 16 at `2b1805d`),
  and in none of 20 with two copies. With no limit on probes it was 16 of 24, so their budget is not the cause.
- One chaos run of 48 stalled a new connection between Laneway hosts for 3.2 s. Its first flight met a narrow path, which was left within 0.2 s. We suspect that the tail's copies were used up on that path, and that Linux's cached round trip made the timeout long.
  Four attempts to set that up in the simulation all passed, so nothing was changed.
- `TestDrillOnThreeMachines` and `TestNebulaLeavesATunnelThatARestartLost` each failed once on a shared machine, where daemons took seconds to start. Both count the restart, which [waits for the kernel's one lock on devices](../bugs/drill-pings-from-a-host-that-is-down.md).
- With about 19 labs on 4 cores, `TestUpgradeUnderLoad` failed in 28 cases of 48, by stalls and loss, and `TestARateCapHoldsThroughReloadUpgradeAndRestart` in 10 of 18. With 5 labs they passed 36 of 36 and 14 of 14.
  The cap fell short, to a fifth of its rate. It makes up for only 4 ms of a late wake-up, which would explain that. The upgrade's failures were not traced.
