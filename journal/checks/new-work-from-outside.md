# The work after 0cae06f4, tried from outside

The tester is a model that wrote none of this code. It worked from the manual, on real daemons in namespaces, and read the changes for where to press.
The builds were d4e06974 to ff0eeac8. It had four cores of a VM whose load was 30 to 150, so no time here is a figure. Each case ran once, unless it says otherwise.

## What was found

| Finding | How | Outcome |
|---|---|---|
| A `Rejoiner`'s read-ahead packet could stay with its thread, to leave late and by another queue. It took a withheld segment that was released as the 255th read of a batch | Reading, then a test of `plane` | Fixed |
| With `early_ack`, the chaos excused a connection that **ended cleanly with all its bytes missing**, as one that was refused while a daemon was down | Planted | Fixed |
| It also excused a reset at any time after a crash, and one toward user space, whose segments it had stopped checking too | Planted | Fixed. A reset must come within 10 s of the restart |
| After `TRUNCATE` of every table, commands said "the database has format 0", and nothing filled it | Real PostgreSQL | The error now says to drop the tables. A new head would clash with a dump that is being loaded |
| When a schedule lowered a cap from 20 to 5 Mbit/s, the first second still carried 17, probably as loans are rates and last their term | Real daemons | The manual now says so |
| **Not explained:** in 1 of 14 runs of the chaos, a daemon did not answer `status` in 3 s, just after its last tunnel had closed | Seed 7104, with `early_ack` | See below |

That daemon logged nothing, and the other answered. The lab's own network ran 6% of packets late, and another lab had been seen on the same cores. No lost wake-up was found in `control`, and `status` made no netlink call.
Ten pairs then closed their tunnels again and again, and were asked 17,825 times. The slowest answer took 0.49 s. So starvation is likely, and not shown.

## An address that is given out again

A full /29 had two lighthouses, a host on e3a2b90a, and one that was cut off from those three. A host of the group `admin` left, and kept its daemon running. The authority was killed and started, and a host with no group got the address.

Three peers were then tried: during the cut, after it, and once the leaver had started from a copy of its old directory. Two were tried after a restore from before the leave. Each time the heir was reached, had none of the leaver's rights, and the leaver was shut out. The host that was cut off refused the leaver as soon as the heir had reached it.
The restored authority gave the address to nobody else. An heir with the leaver's name too outlasted a revocation of that address made before its join, and a second restore. `groups`, `export`, `token --replace`, and `revoke` of the leaver's name, each took the right host.

Not tried: a Nebula. With no blocklist it takes either key, as the manual says.

## An emptied PostgreSQL

Two authorities and two lighthouses. After a real `pg_dump`, a token was spent, the rules were changed and a host was revoked. After each case below all three still held, the revoked host had no tunnel, and a new host got an unused address.

| Case | The authorities |
|---|---|
| The schema is dropped | Signed again after 6 s |
| `pg_restore --clean` of the old dump, under them | Caught up in 1 s |
| The plain dump over the refilled tables | Refused all, until `pg_restore --clean` |
| The plain dump into an empty schema, held for 13 s before `head`, `hosts`, `tokens` or the constraints | Did not disturb the load, and caught up within 2 s of its end |

## Joined reads, retries and holds

Eight writers made 2,561 connections of 1 kB to 800 kB, on 4 × 20 Mbit/s at 10 to 30 ms. They varied the MSS, IP options, DF, DSCP, urgent bytes, Nagle and the writes' sizes, and a quarter ended with a reset.
The five runs had ECN with 2% marked, no timestamps at 2% loss, and at 1% loss `early_ack`, a reader on e3a2b90a and one on Nebula 1.11.1. No byte was wrong, no checksum failed, and nothing ended short. Two readers never got their writer's reset, which TCP sends only once. This kernel has no MPTCP, and IPv6 was not tried.

Six transfers and eight numbered UDP flows then crossed paths of 10 to 80 ms, with outages of 2 s, and of 4 s each way. In three runs, clean or with 2% swapped, 1% doubled, 8 ms of jitter and up to 3% loss, nothing came twice or out of order. TCP's longest stall was 4.4 to 5.0 s.

## Races

- Two runs of `lanelab chaos` on a `-race` build, with five hosts, reported no race. One had `early_ack`, and held every promise. The other missed promise 4 with Nebula peers.
- **A hub on two or three cores has no shards,** so `lanelab crowd` does not test them at its default of two. Three such runs of 1,200 peers had no race.
- A build with its crew fixed at three then served 1,300 peers, as a server and as a relay, through two dead paths, an upgrade and a crash, with a reload every 1.5 s. It had no race. Under `-race` 2 to 152 flows were silent for over 3 s, and on the same seeds without it none was for over 2.0 s. One of the runs with no shards had 7 such flows.

## Site caps and classes

Three or four senders each offered 30 Mbit/s of UDP to a cap of 20, with three lighthouses. The receivers' links were counted in sliding windows of 1 s. **No second had over 100% of the cap,** but for the schedule's edge above.

| Event | Of the cap, in the last 2 s |
|---|---|
| One sender, or three | 96–97% |
| A lighthouse is killed, paused or upgraded; all are dead, with the authority; each sender hears another one | 97–98% |
| A sender is killed, upgraded, reloaded, regrouped or relayed, or loses its state; another joins; a new CA | 95–97% |
| A sender is paused; starts with no `fleet.yml`, and sends nothing | 65%; 73% |
| One is heard and hears nothing | 76% |
| 40% of the lighthouses' packets are lost | 64% |

A boost, and `bulk` for the two others, each gave one sender 17.3 Mbit/s and the others 1.2. The boost ended by itself.
Of 56 odd rules, each that was refused was named with its line and cause. `8-7` is taken for 23 hours, and `EST` and `posixrules` for zones. Of 26 ways to save one file, 20 meant the same, and the six broken ones were refused.

Not tried: a step of the clock, which every namespace shares, or a change to daylight saving. The schedule's edge was that of a real minute in Asia/Kathmandu.

## Strangers at the TCP carrier

Seventeen connections to the test's own relay were silent, stopped after TLS, dripped a header, or sent pings, an endless frame, noise or forged datagrams of nine kinds. All were closed within about 5 s. Bad headers got 400 or 431.
Of 3,000 more, 1,024 stayed open, and none after 6 s. The relay's peak memory rose by 23 MB, it kept no descriptor, and a host with no UDP lost none of 272 pings meanwhile. A revoked host lost its tunnel at once, and its connection after about a minute.

## `early_ack` and promise 4

Four hosts at 20 ms, with no control fleet, ran each seed with and without the switch.

| Seed | With | Without |
|---|---|---|
| 7101 | A Nebula's UDP lost 20% for 1.6 s, as its way back moved onto a flapping path | Held |
| 7102, 7104, 7105 | Held | Held |
| 7103 | Held | A Nebula's UDP lost up to 41% for 1.4 s |
| 7203: outages of hosts, and real clients | A Nebula's TCP stalled three times, for up to 6.7 s | Once, for 5.5 s |

Every miss had a Nebula as its sender, which the switch leaves alone. The stalls are [TCP's own timeouts](../bugs/tcp-stalls-with-nebula.md), 4 to 7 s after an outage. With no control fleet, the checker ties a wait to an outage for only 1 s.
So no difference was found. Only two transfers were reset by a crash, and the narrower excuse still takes both. `--rented` was not run.

## Two changes to tests, read a second time

- **61959433** is as strict. It removes no check, and its new test fails 2 runs of 10 on the old code, and none of 10 on the new.
- **e144e7d0** is as strict in its checks. That test skips any command that `ip` refuses, so `nodad` could have dropped the deletions unseen, but `ip` takes it there too. Tentative addresses, which it met only by chance, are no longer among its states.
