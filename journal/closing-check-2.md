# The second closing check

A model that wrote none of the product listed what the project and its manual promise, wrote [the recorder and checker](strict-chaos.md), and judged the records.

The runs on the final code are still to be added.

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
| `988f69e` | 63 of 70 findings were one pair, with a quick UDP flow beside real clients | Moves for loss were resting after those that congestion had caused | Mended in `f24c81e` |
| `54777b5`, `988f69e` | Twice, a few datagrams were reordered at Nebula as the tunnel changed | The two tunnels took different paths, and the old one's delay was unknown or had just risen | **Open**, and in the manual |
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
