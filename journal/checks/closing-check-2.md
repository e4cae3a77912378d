# The second closing check

[The third](closing-check-3.md) succeeds this one.

A model that wrote none of the product listed what the project and its manual promise, wrote [the recorder and checker](../strict-chaos.md), and judged the records.

**Promises 1, 2, 3 and 5 held, and no packet was made up. Promise 4 held for UDP's silences, and for every stall between Laneway hosts. It did not hold without exception:**
TCP with Nebula stalled for over 3 s 21 times in 30 minutes of path faults, and twice in 30 of host faults. And 22 of 160 sick paths drew some finding.

An author started the runs, once each on fresh seeds, on VMs of 8 cores, with three Laneway hosts, three Nebulas and the real clients. The code was `04b1c7a` with a first form
of `11573ae`'s drain. [A later repeat](#repeated-on-the-final-code) covers the fixes since.

| | Paths: 5 runs of 6 minutes | Hosts, links and upgrades: 4 runs of 7.5 minutes |
|---|---|---|
| Seeds | 811557553, 483662828, 624594840, 407608287, 894875946 | 906308604, 119926975, 306989745, 839911285 |
| Faults | 398 | 83 outages, 83 of links, 26 upgrades |
| Datagrams doubled, damaged or out of order | 0 of 10.9 million | 0 of 9.6 million |
| Foreign datagrams to Nebula | 0 of 15.4 million | 0 of 14.9 million |
| Packets made up or doubled | 0 of 45.3 million | 0 of 39.4 million |
| Wrong bytes | 0 in 37 GB | 0 in 39 GB |
| Tables not empty | 0 of 375 | 0 of 300 |
| Longest wait of UDP: Laneway pair, with Nebula | 1.01 s, 1.41 s | 0.39 s, 1.02 s; the control 0.34 s |
| Longest wait of TCP with no outage: Laneway pair, with Nebula | 1.61 s, **5.53 s** | 1.41 s, **3.64 s**; the control 5.15 s |
| Longest wait of TCP after an outage: Laneway pair, with Nebula | | 8.97 s, **17.45 s**; the control 12.71 s |
| TCP stalls beyond the limit, all with Nebula | **21** of 29,785 flows | **2** of 30,530 flows |
| UDP flows still losing over 15% after 3 s | **37**, of which 5 between Laneway hosts | 0 |

- 19 of the 21 stalls met a lossy, flapping or narrow path. All were in the two pairs whose one path the real clients keep full.
- The other two, and the 3.64 s after a silent link, followed a plain death. UDP was back in 0.34 and 0.43 s, but TCP went on to lose its retries up to 1.7 s, probably to full queues.
- The 17.45 s was curl from Nebula, just after a partition, where twice the control's longest allowed 8.65 s. It lost one segment, 5.9 s in, which fits a timeout that the outage had left.
- The old check would have passed over nearly all of this: it excused Nebula pairs on sick paths, and judged neither the real clients' stalls nor loss.

## What is promised, and what the record can show

| Promise | Source | Checked by |
|---|---|---|
| No packet twice, and none under the wrong keys | The five promises | Numbered UDP, and the ledger for TCP. False sources need an attacker, and rest on `e2e` |
| A flow arrives in order, at Nebula too | The same | Numbered UDP, some of it fragmented |
| An older peer gets one tunnel and Nebula's bytes | The same | A capture at each Nebula. Sealed bodies are not read |
| Flows resume within 3 s, and TCP is byte-exact | The same | Gaps of UDP, TCP, curl, rsync and iperf3; every byte but iperf3's |
| No orphans | The same | Every table, after the last close. The times are not checked |
| The tunnel is transparent | `docs/promises.md` | The ledger |
| A sick path is left within 3 s | The same | UDP's loss from 3 s into each fault |
| A link may come and go | `docs/links.md` | The same checks, while links fail. That flows return to it rests on `TestALinkComesAndGoes` |
| An upgrade leaves no gap | `docs/installing.md` | The same checks. Gaps under 200 ms are not recorded |
| Traffic resumes after an outage | `docs/promises.md` | Waits from its end, beside a fleet of Nebulas |
| An older Laneway gets a plain tunnel | The same | A mock in CI, and once the real `70a696f`: 6 labs, either end or both calling, one tunnel, no lanes, and UDP back 0.3 s after a blackhole |

No record covers speed, NATs, relays, lighthouses, IPv6, reloads, ECN, rate caps or hostile peers.

## What the runs found on the way

Runs of 50 s to 4 minutes on fresh seeds, while the new path control was being finished. Most shared a busy machine.

| At | Finding | Cause | Then |
|---|---|---|---|
| `3eb053f`, `82a08e7`, `54777b5` | Lanes left a sick path in 0.3 s, and were back on it 2 s later. TCP stalled 3.4 s | A sick path looks empty to the scheduler, and a hold-down covers only one port pair | Paths are on probation after a failure |
| `4ad37b7` | In 4 labs of 48, a lane lost 20 to 50% for 6 s beside seven that lost nothing | The usual loss had been learnt from the flapping path itself, so 30 to 42% was tolerated | Mended: 36 labs of 36 pass |
| `fde7d88` | 103 lost datagrams moved no metric | The count was not passed on to the status | Mended |
| `15f52dc` | A tunnel with Nebula stayed 6.5 s on a path that dropped large packets | A queue in the other direction excused it | Mended |
| `15f52dc`, `54777b5` | It stayed 2.8 to 5 s on a flapping path, or failed over to a lossy one | A longer route passed for a queue, gaps in Nebula's counter were only a hint, and one answer chose a path | Mended |
| `988f69e` | 63 of 70 findings were one pair, with a quick UDP flow beside real clients | Moves for loss were resting after those that congestion had caused | Fewer since `f24c81e`, but that pair still has most |
| `54777b5`, `988f69e`, `04b1c7a` | Three times, a few datagrams were reordered at Nebula as the tunnel changed | The two tunnels took different paths, and the old one's delay was unknown or had just risen | An unmeasured path now drains for 50 ms, and 28 restarts showed none. A delay that has just risen is **open**, and in the manual |
| `988f69e`, and probably `54777b5` | After a restart, 7 connections stalled for good and 7 for 13 s | The kernel: see below | The lab avoids it |

### Sockets that outlive their device

The ledger showed that the stalled connections lost nothing in the tunnel, so their segments had never entered it. The first guess was a race in the route cache, but any later change of
routes would have cured that. A script with no daemon then made 900 sockets hold routes of successive generations, and deleted and remade a TUN device. Exactly one stayed dead through every later
change, at the same generation in two fresh namespaces. That fits a route that was moved to the kernel's blackhole device, and is then compared with the root namespace's generation; the kernel's source was not
read to confirm it. With the generation first advanced by 1,024, none was dead. The lab's hosts now do that.

## Audit of the changes to tests

Every change to a test of `70a696f` in `e2e` and in the packages that carry traffic or choose paths, and those to the new tests of upgrades and links. No seed was changed, and the simulation's tests of failover and overload are untouched.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The Nebula watch's tests went with its package | No | **Not at first.** Asked for, `TestOutage` showed that the new code took over 2.5 s with most paths dead. It and three others are back, with their old limits |
| `TestLossIsNoReasonToMove`: no move at 30% loss on every path | Yes, now that a lossy path must be left | **Looser.** Its successor allows 4 moves a minute, at 10% |
| `TestLostAcknowledgementDoesNotWaitForTCPsTimeout` lost its Nebula cases | Yes: they needed the forged keep-alive | Narrower, as is the promise |
| The tests of chasing tails were deleted | The mechanism is gone | **No.** A lost tail with no failover now waits for TCP |
| `checkOneStockTunnel` admits a padded knock and its recv_error | No | **Looser.** A healthy pair now exchanges what two Nebulas would not, though in Nebula's own types |
| The pacer's test may lose 2%, where it was 0.5%, and settles for 1 s, not 0.3 | No | **Looser**, on another rig |
| `TestSmallWindowGetsTheShortPath` and the tests of swaps, turnover, purses, rations, giving way and spinning were deleted | Their mechanisms are gone | Nothing replaces the first |
| `TestSilentPortIsLeft` expects "path dead" | The other reason is gone | The same stall limit |
| `TestUrgentProbesAreNotMultipliedForLong` has a lower floor | Answers are now gathered | The ceiling, which is the point, is the same |
| `watchLanes` passes over lanes above 8 that are still opening | Lanes now follow demand | Yes |
| `TestLegNumbersNeverWrap` stops a few legs sooner | Legs are numbered by class | Yes |
| `TestUpgradeIsInterruptedAtEachStep` keeps no connection through six crashes | Yes: its timeout doubled to 13 s | Looser. `TestTrafficResumesAfterAHostFault` covers one crash |
| `TestALinkComesAndGoes` paces its TCP where there is a backup link | No reason was recorded | Looser, but it hides nothing: the unpaced form passed 9 of 9 |
| `TestPromisesHoldInChaos` runs paths and hosts apart | It excused too much | Stricter on made-up packets, order at Nebula and UDP. It no longer mixes the two, and its allowance for TCP's timers reads losses, not `TCP_INFO`. **Its author is the auditor** |

## Repeated on the final code

An author ran the same checker on `a613272`, on fresh seeds, and wrote this section. The independent model did not read these records.

| | Paths: 5 runs of 6 minutes | Hosts, links and upgrades: 4 runs of 7.5 minutes |
|---|---|---|
| Seeds | 943695883, 900967015, 396103347, 257064811, 755578216 | 288547761, 894216767, 390256811, 45739896 |
| Promises 1, 3 and 5, and no made-up packet | Held | Held |
| Promise 2 | Held at Laneway receivers. **Reordered once at a Nebula** | Held |
| Longest UDP silence outside an outage's aftermath | 1.5 s | 0.61 s |
| TCP stalls over the limit | **19**, all with Nebula, worst 11.6 s | **5**, 2 of them between Laneway hosts |
| UDP flows still losing after 3 s | **24** | 0 |

The reordering came with a return to the listen port, just as the lab gave a path 40 ms more delay. The hold is by time, so a delay that rises at that moment outlasts it, as [foreseen](../stock-order.md#order).

On two dedicated cores, `TestPromisesHoldInChaos/paths` failed 4 runs of 6. In one the recorder fell behind, and the other three were not read. It passes on 32.
