# The fifth closing check

A model that wrote none of the daemon ran these at `9ae20f14`, on a shared machine. It succeeds [the fourth](closing-check-4.md). Every run at that commit is listed.

**Nothing came twice, damaged or from the wrong peer, nothing was out of order between Laneway hosts, and no table was left over.
Promise 4 did not hold as the project's goal words it.** It was missed with Nebula, on starved cores, and with seven paths of eight dead. One starved run also broke promises 2 and 3 toward Nebula.

## What is promised

| Promise | Checked by |
|---|---|
| [The five](../../docs/promises.md), and that no packet is made up | `lanelab chaos`, and [the outside recorder](windows-check.md#the-checkers), which shares no code with it |
| They hold with striping, relays, NATs, da8302b peers and upgrades from da8302b | The same. Only the recorder has da8302b |
| No address is leased twice, no confirmed revocation is lost, no token is overused, and no tunnel drops | Joins and revocations under overlapping faults |
| A host that was off does not admit a revoked one while a lighthouse answers | The same runs |
| The package replaces da8302b's with no restart | `TestPackageReplacesTheLastReleaseUnderLoad` |

Two faults were planted in scratch builds, where a repair fills a gap. Both checkers caught a doubled repair, and both caught one whose first 50 bytes came last, with every byte right.
Three earlier tries at the second also damaged the data, since the parts joined an open write, and so proved nothing.

## `lanelab chaos`

All but the last had `--real-clients`. "No outages" is `--faults paths,links,upgrades` for 150 s, and the others ran for 120 s beside a control. "Late" is the share of packets that the lab's own network delivered late.
**The first runs had too few cores**, which was the tester's mistake. The two worst seeds ran again with more, and both results are given.

| Seed | Faults; Mbit/s, round trip | Stripe | Cores, late | Longest wait of UDP and TCP between Laneways, s | With Nebula | Misses of promise 4; between Laneways |
|---|---|---|---|---|---|---|
| 104910457 | No outages; 25, 2 ms | | 6, 46% | 0.9, 1.3 | 2.6, **4.0** | 3; 0 |
| 560482782 | No outages; 20, 20 ms | | 6, 28% | 0.8, 1.8 | **3.4, 7.8** | 13; 0 |
| 681410196 | All; 15, 8 ms | | 6, 89% | 2.5, **3.1** | 2.4, **6.8** | 32; 1 |
| 823495728 | No outages; 25, 2 ms | on | 6, 47% | 2.4, 1.9 | 1.5, **3.8** | 12; 0 |
| 632114789 | No outages; 20, 20 ms | on | 6, 39% | **3.9, 3.2** | **3.0, 7.9** | 34; 10 |
| The same | | on | 8, 3% | 0.7, 1.3 | 1.7, 2.2 | 1; 0 |
| 304088911 | All; 15, 8 ms | on | 6, 93% | UDP **4.4** | UDP **6.3** | 341; 96 |
| The same | | on | 16 | 0.6, 1.3 | 2.0, **3.8** | 3; 0 |
| 612231959 | `--light --faults waves`, 60 s | | 6 | 0.5 | 1.8 | None |

The waits leave out those after an outage, which reached 27 s for TCP with Nebula, and 60 s in that run's control.
On six cores, seed 304088911 also had 45 reports of reordering at a Nebula, the first just after the routes changed, and two tunnels to one overlapped for 2.2 s. That is [the starved lab's pattern](starved-lab.md), and neither showed on 16 cores. No packet was followed.

## The outside recorder

Ten runs of nine hosts for 90 s had 357 faults, 7.7 million packets and 4,241 transfers. The causes are read from the records.

| Seed | Fleet | Found |
|---|---|---|
| 778780 | This build | Nothing |
| 703088 | With da8302b and many upgrades; striped, full paths | Nothing |
| 593461; 263042; 42372 | With da8302b and many upgrades; this build on full paths; this build, striped | Only losses at the sender, as below |
| 827094; 641902 | With Nebulas too; the second over IPv6 | In the second, TCP from a Nebula stalled for 3.1 s |
| 87750 | With Nebulas | UDP from a 1.6.1 in a NAT stalled for 3.1 s beside narrow and flapping paths |
| 769270 | With Nebulas | Up to 19 s with [a Nebula in a NAT](../bugs/nebula-in-a-nat-has-one-path.md). Up to 27 s between a 1.9.5 and a da8302b that had been killed, with seven paths dead toward both, and shorter stalls after its upgrade. 18 datagrams from that Nebula were lost with no drop on the wire, and are not traced |
| 69788 | With Nebulas; striped, full paths | With seven paths dead, **5.0 s at first contact between Laneways**, in which ten calls all met dead paths, and **6.2 s** for a pair [behind NATs](../bugs/nat-and-most-paths-dead.md), one a da8302b. 3.6 s from a NAT after its peer's restart, not traced. 5.1 s between a 1.9.5 and a da8302b |

Every run with Nebulas had their backlog out of order at a handshake, as the manual says. The table leaves out TCP's own waits after an outage, such as 23 s between Laneways after one of 18 s.

**"Lost with no drop"** had failed seeds 482617, 731904 and 905331. The recorder did not know relay frames on lanes, so it missed drops on a relayed pair's hops. Taught them, it passed all three, and the same records of the last two failed without.
One earlier report for a direct pair did not come again in six runs of 482617. Other seeds give such reports, nearly all for TCP: a sender drops from its own queue for a window, and the recorder sees only the wire.
In each of those runs the sender's `window_queue` count was above the TCP segments reported, unless an upgrade had since reset it. One lost UDP datagram from a NAT, in seed 42372 and in one earlier run, is not traced.

## The fleet

Three workers joined hosts and revoked every second one for 70 s. Two lighthouses, the authority and its database were killed, paused or cut off, at random and at once. Their writes failed, the authority's disk filled, and on SQLite it was restored from an old backup.

| Seed | Database | Faults | Joins, revocations | Result |
|---|---|---|---|---|
| 336820161 | SQLite | 50 | 254, 128 | Every promise held, and no datagram was lost |
| 229916902 | SQLite | 49 | 359, 180 | The same |
| Not kept | PostgreSQL | | | **Unfinished.** `fleet serve` exits if it starts while PostgreSQL is down. Its unit starts it again after 2 s, and the script did not |
| 199502503 | PostgreSQL | 58 | 222, 112 | Every promise held. The script would now restart it, but did not have to |

## The package

0.2.0's `.deb` replaced da8302b's on two containers in turn, under 80 Mbit/s of TCP and 1,000 datagrams a second each way. None of 22,005 was lost, and the longest stall was 44 ms.
Until its next restart such a daemon has no state directory that it can write. So `join` and `reload` left every host with a warning, and `revoke` was confirmed by none. The manual and the warning now ask for the restart.

## Before the last commits

- **`TestPromisesHoldInChaos` failed once in nine runs on five cores** (seed 51095075, 13% late). A relay put a second hop's frames on a path that had been flapping for 3.3 s, for 0.6 s, and a flow lost 13 of 57 datagrams. That is [an open bug](../bugs/slow-flows-land-on-a-lossy-path.md), and it has no excuse, so it can fail CI. At the final commit it passed twice, on 4 cores and on 16.
- With UDP overloading paths of 3 Mbit/s, so that queues dropped a quarter of all datagrams, relayed TCP to a da8302b stalled for 67 s, or 39 s striped (recorder's seed 294363). A fleet of da8302b alone stalled twice as often as the first, for up to 33 s. Each ran once.

## Excuses and loosened limits

**No excuse or limit could be deleted.** Each of CI's four expected failures still has an open bug, and three showed in those nine runs. Two excuses in the checker were missing from the manual, and are now listed.

| Loosened before da8302b | Now |
|---|---|
| 5 s for TCP between Laneway hosts in chaos | Already gone |
| Loss beside a full queue; UDP and TCP with Nebula; `TestOrderAcrossMoves`; one crawling BBR stream | Kept, as their bugs are open |
| A lane's 8% loss is named at 1 Mbit/s | The old case was tried, and fails. So few packets are not judged, by design |
| Half-open connections, punches and the firewall's three differences | Kept. They are by design |

## Again after `3f0685a1`

That is the one later change to the daemon. A model that did not write it read it, and ran each of these once at `e217858d`, after CI had passed. The first ran alone, and the rest together on separate cores.

**Promises 1, 2, 3 and 5 held as the manual words them. Promise 4 was missed in both runs with Nebulas**, and only in pairs with one.

| Run | Seed | Found |
|---|---|---|
| `user-hard-nats-get-no-lanes` | | Passed, with 77% of the paths where it needs 75% |
| `lanelab chaos --real-clients`, all faults, striped; 15 Mbit/s, 8 ms, 120 s, 16 cores | 348459586 | **Failed.** Four UDP flows with Nebula still lost 16 to 22% after 3 s, beside a degraded or reordering path. The longest waits of UDP and TCP were 0.7 and 1.3 s between Laneways, and 1.6 and 2.2 s with Nebula. After a partition, TCP with Nebula waited 16 s, and 15 s in the control |
| Recorder, this build; 90 s, 8 cores | 9776 | Passed: 34 faults, 584,156 packets, 458 transfers. One connection between NATs waited 3.5 s after its peer's restart |
| Recorder, with Nebulas and da8302b; the same | 422862 | **Failed**, as below: 37 faults, 965,617 packets, 331 transfers |

Seed 422862 had Nebula's backlog out of order at handshakes, TCP's waits of up to 24 s after outages, and these:

- With a 1.10.3 in a NAT, beside lossy, flapping or dead paths, UDP stalled for up to **8.6 s** and TCP for **16.5 s**. That fits [the open bug](../bugs/nebula-in-a-nat-has-one-path.md), but is not traced. Its UDP also stalled for 5.8 s after a Laneway's pause of 18 s, with four or five paths dead.
- **Two transfers to that host never ended**, which none of the ten runs above had. They met that pause, and then the Nebula's swap for da8302b. The pair had a tunnel for the run's last 30 s, and its other transfers resumed. It has since been [traced to TCP's own timeout](../bugs/slow-after-an-outage.md#a-pause-becomes-a-round-trip), of 51 and 56 s.
- After a 1.9.5's restart, its UDP to a Laneway in a NAT stalled for 4.6 s, and TCP for 12.8 s. The Laneway's handshake was answered in 0.7 s, but Nebula held its packets for its own, which took 3.9 s beside flapping paths.

The review found no defect. The change can only shorten the four tests after a recv_error, to 0.66 s in all, and such an error still ends no tunnel by itself.
By reading, the new tunnel is up before TCP's second SYN only if the real round trip is under about 170 ms, which the constant's comment leaves out.
These runs have no crowd to slow a handshake, so they do not show that the fix works. The seeds were not run at `9ae20f14` for comparison.

## Not checked

Speed, 2 million packets a second, crowds, several authorities at once, a lighthouse's full disk, and runs of over 150 s. Refused tokens, forged policies and a new CA rest on their own tests.
