# The third closing check

[The fourth](closing-check-4.md) succeeds this one.

A model that wrote none of the product or of the lab's checker listed the promises, ran the fleets, and judged them both by that checker and by a recorder of its own.
The code was `409eaad` unless stated, and [the second round](#the-second-round) checked the last fixes. Every run had a fresh seed and was made once, but for two drills that repeat a plan as controls.

**Promises 1, 2, 3 and 5 held as the manual scopes them. Promise 4 did not:** TCP stalled for over 3 s in the drill's crowds, and so did TCP and UDP with Nebula, mostly on degraded paths.

## What is promised

| Promise | Source | Checked here by |
|---|---|---|
| No packet twice, and none under the wrong keys | The project's goals; `docs/promises.md` | Numbered UDP, twice over, and the ledger. False sources need an attacker, and rest on `e2e` |
| A flow arrives in order, at Nebula too | The same | Numbered UDP, twice over |
| An older peer gets one tunnel and Nebula's bytes | The same | A capture at each Nebula. Sealed bodies are not read |
| Flows resume within 3 s, and TCP is byte-exact | The same | Gaps of UDP, TCP, curl, rsync and iperf3 |
| No orphans | The same | Every table, after the last close. The times are not checked |
| No packet is made up; a degraded path is usually left in 3 s; traffic resumes after an outage | `docs/promises.md` | The ledger; UDP's loss; waits beside a fleet of Nebulas |
| A link may come and go | `docs/links.md` | The same checks, while links fail |
| An upgrade leaves no gap | `docs/installing.md` | The same, and handovers from the real 0.1.0 |
| A site's restart starves no base tunnel, with half the fleet on Nebula | The project's goals | The drill, which restarts 300 hosts of 900 |

Nothing here covers 20 Gbit/s, 2 million packets a second over lanes 40 ms apart, reloads, ECN, rate caps, inner IPv6 or hostile peers.

## The drill

The seeds were 933338399 on 225 machines, and 961909818 on 90. Every pair met in both, where 576 had not at `11573ae`.
But there were 29 and 71 stalls, where there had been 2.

| Crowd | Stalls on 225, and on 90 | Cause |
|---|---|---|
| The restart | 17, 62 | The machine of one popular server was 0 to 5% idle: for 5 s with a Laneway server, which was reopening its lanes, and for 20 s with a Nebula one. That server had 13 and 42 of the stalls |
| All hosts ping every server | 12, 8 | A Nebula server's socket overflows, its Laneway clients test and search, and it drops more. One was sent 27,000 datagrams a second, where the pings are at most 4,500 |

Two more runs of the plan of 90 machines, on other VMs, show how much of the second is Laneway's doing.

| The last crowd | As it is | Every search toward Nebula held to 2 paths a round | All Nebula |
|---|---|---|---|
| Most datagrams to a Nebula server, and the most in a second | 71,000, 26,000 | 39,000, 11,000 | 11,000, 6,000 |
| Most to a Laneway server | 51,000 | 42,000 | |
| First answer, 99th percentile | 4.6 s | 3.6 s | 1.9 s |
| Stalls in the whole run, in pairs with a Laneway host | 71 | 48 | |

So the width of the search is about half of it. With that held down, 450 Laneway hosts still sent 174,000 tests in 36 s. The aim that no pair be slower to meet than Nebula's
is met at the 99th percentile at the start and after the restart, and **missed** in this crowd.

## Chaos

On VMs of 8 cores, with plain links, four Laneway hosts, three Nebulas and the real clients. The second recorder is a script that shares no code with the lab. It enters the hosts'
namespaces, and sends 25 numbered datagrams a second and a hashed TCP stream over 32 ordered pairs.

| | Paths: 5 runs of 400 s, at 50 Mbit/s a path | Hosts, links and upgrades: 10 runs of 400 s, at 20 Mbit/s |
|---|---|---|
| Seeds | 578038510, 564313779, 449529117, 430161914, 455666646 | 582432882, 523702905, 539485035, 288782356†; at `b9c83e4` 96529077†, 397386943†, 777615236†, 13277602, 728672919, 485608771 |
| Faults | 443 | 188 outages, 182 of links, 62 upgrades |
| Datagrams doubled or damaged; by the second recorder | 0 of 16.4 million; 0 of 1.6 | 0 of 24.6 million; 0 of 3.0 |
| Out of order, where that is promised | 0 | 0. The checker reported 25, which were Nebula's backlog at a relayed handshake |
| Foreign datagrams to Nebula; packets made up; tables not empty | 0; 0; 0 | 0; 0; 0 |
| Stalls beyond the limit between Laneway hosts | 0. The longest were 1.1 s of UDP and 2.0 s of TCP | 0, and **7** of TCP in one † run, up to 3.7 s |
| The same with Nebula | **15** of TCP, up to 7.5 s, and **2** of UDP, up to 4.4 s | **6** of TCP, up to 5.4 s, or 12.1 s after a pause, and one iperf3 that hung. **64** in † runs: 4 of one dead socket, and otherwise UDP up to 5.1 s and TCP up to 17 s |
| UDP flows still losing over 15% after 3 s | **22**, of which 4 between Laneway hosts | **1**, and **16** in † runs, all with Nebula |

† These VMs were short of CPU: a tenth of the second recorder's datagrams took over 50 ms, on paths of 1 ms. Their stalls of UDP, but for that socket's, followed a silent link.
One more run, of links and upgrades alone at 50 Mbit/s (52995321), had no finding.

The second recorder saw the same long silences of UDP, within 0.1 s, and TCP stalls of its own: 9 on faulty paths, all with Nebula. One of 9.0 s, from Nebula in run 485608771, was not traced. It also saw Nebula's backlog come out of order at a handshake, which the manual excepts.

| Finding | Cause |
|---|---|
| With Nebula, the longest stalls, 7.4 s of TCP and 4.4 s of UDP, were on a way back that dropped large packets | Four times, three new ports in a row led the replies down the same narrow path, which chance does once in 512. Probably that path's queue is empty, so a candidate that uses it loses no short probe, and wins |
| A tunnel went back to its listen port while that way back was still narrow, three times | Short probes cannot show it. Each cost 0.4 s |
| Laneway pairs still lost UDP 3 s into a narrow path | In one case the path was found only after 3.0 s. In another, two lanes changed places three times in 0.5 s. The rest were not traced |
| One UDP socket stayed dead for 160 s after its daemon was killed | Its datagrams never entered the device, which fits [the kernel's stale route](closing-check-2.md#sockets-that-outlive-their-device). So the lab does not always avoid that |
| An iperf3 that began 0.1 s before its server's Nebula was killed received nothing for 120 s | Not found. The tunnel lost none of its segments after the restart |

Five earlier runs of host faults are left out of the table. Two fleets on paths of 50 Mbit/s starved the VMs: one-way delay was up to 2.2 s at the 99th percentile, and the control stalled for 39 s.
They had 594 findings against promise 4, and in them a silent link kept a pair with Nebula down for its whole 7.5 s. The second recorder began before the lab's there, so the ledger
took its first packets for made up. One other empty segment was reported, which fits the recorder's misreading of BIG TCP, since mended.
Two more runs, one of host faults and one of links, had not ended 2 minutes after their load, and were lost with their VMs. Why is not known.

### CI's run

`TestPromisesHoldInChaos` ran 40 times on VMs of 8 cores, which it left 18 to 38% idle. It was changed only to keep its record and debug logs.
**It passed 30 times, and would have passed 19 without `allowKnownMisses`.**

| Excused, all with Nebula | Count | Seeds |
|---|---|---|
| A stall of the lab's TCP, 3.2 to 8.2 s | 16 | 53335535, 288587246, 180803577, 642959502, 994181921, 70916713, 914986169, 869703666, 939807915 |
| A stall of curl or iperf3, 3.5 to 13.7 s | 6 | 939807915, 788751230 |
| UDP still lost after 3 s | 8 | 835761221, 180803577, 86053324, 382877615, 788751230 |
| Reordering | 0 | |

| Failed | Seeds | Cause |
|---|---|---|
| Tunnels left at the end | 711388877, 269752613, 507957271 | They are new and live: the relayed pair dials again 1 to 2 s after the close. By reading, that is `punchy.respond`, which the lab does not silence |
| A Laneway pair still lost UDP | 994181921, 70916713, 250336815 | A narrow path each time |
| TCP of the relayed Laneway pair, 3.7 and 4.3 s | 241287353, 125510656 | Not found. The tunnel lost none of their segments meanwhile |
| UDP from Nebula, 3.2 s | 499414422 | 2 s after a restart, Nebula's way back changed to a dead path, and followed our move 0.9 s late |
| TCP from Nebula, 3.4 s | 408035926 | It lost its retries for 1.7 s, just after a link came back |

### Holes in the checker

| Hole | Effect |
|---|---|
| Loss is judged from 3 s into a fault until the next begins, 1 to 2 s later, and is booked when the next datagram comes | A gap that ends in that window counts whole, as in "lost 184 of about 65". One that outlasts it counts nothing |
| After an outage, the limit is the control's longest wait in any pair, doubled for TCP. In CI it is 60 s | One slow pair of Nebulas can raise it to 60 s for all, and a path fault in that time is excused too |
| Order at Nebula is not judged while any path reorders | That is a seventh of a run of path faults, even for pairs on other paths |
| An upgrade is too short for loss to be judged, and gaps under 200 ms are not kept | It is held only to 3 s |
| The ledger nets what was sent against what was delivered | A TCP segment that is delivered twice is missed if a copy of it was lost |
| A handshake through a relay is not seen | Nebula's backlog is then reported as Laneway's reordering |
| The lighthouse and relay never has an outage | A relay's restart rests on `e2e` |
| Nothing measures whether the machine kept up | A starved run is judged like any other |
| The drill gives Nebula's releases out by a host's place on its machine | With three releases and 4 or 10 hosts a machine, every Nebula server and lighthouse runs the first, here 1.6.1 |
| The drill judges no time to meet | The flood above showed only in its stalls |

## Release 0.1.0

A build of `805f6e7` had 8 lanes with this one, whichever called, and kept order as four paths of eight died, with gaps of at most 0.8 s. Under load it handed over to this build and back,
six times a run, once by `laneway upgrade`. No datagram was lost, no nonce recurred, and the longest gap was 0.19 s. All three runs passed. Both builds print the version 0.1.0.

## Changes to tests

[The audit](test-audit.md) ends at `4b42269`. From there to `409eaad` the chaos checker and `e2e` did not change, and no seed did.

| Change | Is it as strict? |
|---|---|
| `TestLanesChangePlacesOnlyOnPathsThatCarryFullSizeData` now expects the moves and a probe, where it expected no moves | **Looser.** The guard moved to `Scheduler.moves`, which the test does not call, and the package's tests pass with the guard deleted |
| `TestRelayedPairLeavesAFaultyPathToItsRelay` gained a narrow path, with a limit of 2 s | Yes. The old cases keep 600 ms |
| `TestAgreesWithTheStandardLibrary` runs for each library | Stricter |
| The simulated farms run without the race detector, and the simulation may take 40 minutes, not 20 | They have one goroutine, and no verdict depends on that time |
| `7a55b23`, which the audit left to be checked: a known miss's 15 s ends where an outage begins | **Looser**, and made after a failure. The wait after the outage is still judged, though against 60 s |

## The second round

The same checks were repeated after [the failover toward Nebula was rewritten](../one-manager.md), again by a model that wrote none of it. The code was `a71441e` unless stated, and [one more fix](#after-the-last-fix) followed.
[The audit](test-audit.md#from-409eaad-to-the-last-fixes) has the changed tests.

**Promises 1, 3 and 5 held. Promise 2 was broken by one datagram, and promise 4 still does not hold.** Crowds and long runs of path faults are better. Runs with every kind of fault are not.

### A regression, found and mended

| The drill | Code | Seed | Stalls in the blackholes | In the crowds |
|---|---|---|---|---|
| 225 machines | `409eaad` | 933338399 | 0 | 29 |
| | `3236420` | 873486669 | **7**, up to 11.4 s | 2 |
| | `21a1002` and the credit | 873486669 | 0 | 12 |
| | `2024577` | 242118273 | 0 | 9 |
| 90 machines | `409eaad` | 961909818 | 1, of 3.9 s | 70 |
| | `3236420` | 70282739 | **10**, up to 11.3 s | 11 |
| | `a71441e` | 70282739 | 0 | 13 |

`path.Manager` charges every probe to the host's budget, and `compat` had never credited an answer. At one dead path, a server with 450 idle Nebula tunnels ran dry, and then moved about four a second.
Its Laneway peers share that budget, so 12 of the 17 stalls were between Laneway hosts. A simulation of 450 Nebulas showed the same, and `2024577` credits the answers.

Some of it is left. The servers' moves took up to 3 s of a blackhole on 225 machines at `409eaad`, and now take 5. On 90 they took 5, and now take up to all 10. A connection that Nebula opened meanwhile waited up to 7.2 and 11.4 s, where it had waited 2.1 and 3.1.

[A later entry](drill-of-900.md#earlier-runs) has the other figures. The aim that no pair be slower to meet than Nebula's is still **missed** in the last crowd: 2.1 s for Laneway pairs at the 99th percentile, against 1.4.
With seed 242118273, a Nebula server shared its VM with a Laneway lighthouse. For 20 s the VM had no idle time, the lighthouse read about 10,000 datagrams a second, and the server got a tenth of a core.
440 of its pairs did not meet in that time, whichever software called. Whether a Nebula lighthouse would have left it more was not measured.

### A slow hub

`lanelab storm --peers 300 --hub-quota 0.1 --events ''` ran on three VMs of 8 cores, and `409eaad` then ran on the same three. Each cell gives the last answer in seconds, and the handshake messages and tests from each peer.

| Case | `409eaad` | Now |
|---|---|---|
| Laneway | 6.1, 6.9, 12.9; 16, 16, 47 | 6.9, 6.5, 10.4; 15, 13, 25 |
| With `--open always` | 10.4, 13.1, 19.1; 35, 49, 79 | 11.1, 9.4, 20.7; 33, 15, 97 |
| A Nebula hub | 7.7, 8.5, 10.1; 42, 54, 42 | 6.9, 6.5, 10.5; 20, 19, 28 |
| All Nebula | | 4.4, 5.5, 6.7; 4, 5, 6 |

Only the count at a Nebula hub has changed by more than the noise. [The aims](../crowds.md) were 1.5 times Nebula's time, and 15 messages. The time is 1.2 to 1.6 times for either hub, and 1.7 to 3.1 with `always`,
so each case **misses** it on some VM, and the count too. A second set on the first VM took 6.2, 8.3, 5.4 and 4.3 s, with 10, 15, 15 and 4 messages.

A hub that paused for 3 s was sent 56 probes and tests by each peer, and no tunnel was rebuilt. With 20 silent hosts for each peer, `always` and 15% of a core, the last answer took 5.4 s.

### Longer chaos runs

| | Paths: 5 runs of 400 s | Hosts, links and upgrades: 4 runs of 400 s | 4 more, on VMs short of CPU |
|---|---|---|---|
| Seeds | 363261540, 107861263, 13674387, 320028354, 204959244 | 106597045, 882306646, 13596163, 40373642 | 173972736, 291147370, 998324555, 245612856 |
| Doubled, damaged, foreign, made up or orphaned | 0 | 0 | 0 |
| Out of order, where that is promised | 0 | 0 | **1** |
| Stalls between Laneway hosts | 0. The longest were 1.1 s of UDP and 1.2 s of TCP | 0 | **2** of UDP, up to 3.6 s, and **22** of TCP, up to 5.2 s |
| With Nebula | **6** of TCP, up to 7.0 s. UDP waited at most 2.6 s | **4** of TCP, up to 4.0 s | **38** of TCP, up to 6.5 s, or 12.3 s after a partition |
| UDP flows still losing over 15% after 3 s | **19**, of which 2 between Laneway hosts | **1**, between Laneway hosts | **23**, of which 15 between Laneway hosts |

The path runs had 444 faults and 15.9 million datagrams. The other eight had 146 outages, 142 faults of links, 49 upgrades and 19.2 million. So only 27 minutes of those were on VMs that kept up, where 30 were wanted.
The second recorder sent 3.9 million datagrams, and found none doubled or damaged. It saw 5 TCP stalls of its own on faulty paths, all with Nebula, and 15 on the starved VMs.

It also found the datagram that was **out of order**, from Laneway to Nebula 1.9.5, at 286.66 s of run 245612856. The Laneway host had just restarted, and the two ends' handshakes crossed.
Within 0.1 s the tunnel was replaced and its path changed, and one datagram came 36 ms after its successor. Probably it was on the first tunnel, which Nebula still accepted.

### CI's run again

`TestPromisesHoldInChaos` **passed 30 times of 36, and would have passed 14 without `allowKnownMisses`.** The first round had 30 and 19 of 40. It excused 38 TCP stalls of up to 9.0 s, and 28 UDP flows that still lost,
where it had excused 22 and 8. No run left a tunnel. Eight earlier runs at `2024577` passed 6 times, and the other runs on that commit were stopped for the last one.

| Failed | Seed | Cause |
|---|---|---|
| UDP to Nebula, 5.4 s, and TCP up to 7.2 s | 451862627 | [Since mended](#after-the-last-fix). After a partition of 0.6 s, one tunnel made no move for 30 s, through a lossy path, a blackhole and most of a flapping one. The host's other tunnels moved |
| A pull from Nebula, 5.1 s | 805727216 | **Open.** After a partition of 1 s and a new handshake, Nebula's way back was a dead path, and the tunnel stayed until it healed |
| UDP of the relayed Laneway pair, 3.0 and 3.3 s, and TCP up to 3.5 s | 25583080 | A narrow path each time |
| TCP with Nebula, up to 7.4 s | 530230783, 496057295, 42876665 | Not traced |

`compat`'s rig, which has one pair of addresses and no second tunnel, does not show the first two: after such a partition it left a dead path within 0.62 s in 480 tries of 480.

### Release 0.1.0 again

A build of `805f6e7` had 8 lanes with this one, whichever called, and kept order as four paths died, with gaps of at most 0.5 s. It handed over to this build and back, six times in each of three runs.
No datagram was lost in those, no nonce recurred, and the longest gap was 54 ms.

## After the last fix

At `999b9c2`, `TestPromisesHoldInChaos` ran 48 times on 16 VMs of 8 cores, changed only to keep its record and take a seed. **It passed 29 of 37 runs with fresh seeds**, much as before, and 7 of 11 with seeds that had failed.
Of the 48, 18 would have passed without `allowKnownMisses`, which excused 30 TCP stalls of up to 10.8 s and 31 UDP flows that still lost. The drill and the longer runs were not repeated.

Promises 1, 3 and 5 held, over 28.8 million datagrams. Promise 2 had one report, which fits the manual's exception. **Promise 4 still does not hold.**

| Seeds | Result |
|---|---|
| 451862627 | Passed 4 of 4, with no stall of UDP |
| 535357369 | Passed 3 of 4. In the other, the relayed Laneway pair still lost UDP 3 s into a narrow path |
| 805727216 | **Open: failed 3 of 3**, with UDP from Nebula silent for 5.9 to 6.1 s. See below |
| 701949344 | **Open.** UDP to Nebula stalled for 3.1 s in a blackhole. Probes reached Nebula from other ports after 0.9 s, but the tunnel moved only after 3.1 |
| 486956779, 214864719, 373963118 | The relayed Laneway pair stalled while a path dropped large packets: TCP for 3.4 to 4.4 s, and once UDP for 3.2 |
| 537148914, 77810648, 309290560 | A Laneway pair still lost 17 to 22% of a UDP flow after 3 s: twice at 30% loss, and once the relayed pair in a blackhole. Not traced |
| 649098870 | Two datagrams from Nebula were out of order at a relayed handshake. That fits its backlog, and the checker does not see such a handshake |

With 805727216, Laneway dials during a partition of 1 s. Nebula takes that handshake, which came over IPv6, and its way back is then a dead path. Laneway keeps the old tunnel over IPv4.
Twice it made no move, and once it made one, which left the way back where it was. Probably its probes are still answered, since those answers go to the probe's source.
