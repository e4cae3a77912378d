# An audit of the tests that changed after e3a2b90a

A fault test's limits, timing, workload and seed may not be loosened, and a wrong test's successor must be as strict. So a model that had written none of the changes read each test
that was changed or removed from e3a2b90a to 7bcb8f0b against its predecessor. It also read later edits to the tests that were new, and the changes to the simulator.
The judgements come from reading, except where a figure is given. Added cases are not listed, nor edits that only follow a signature, a move or `init`'s new default network. The lab's rebuilt fabric was only skimmed.

## Loosened, and put back

343dd479 lowered the first two without a word in its message. fba30ae8 restored both after this audit, and changed the system. Figures are of seeds 1 to 10, both ways. The default seeds are 1 to 3.

| Test | What it had lost | Now |
|---|---|---|
| `TestSlowClientNeitherStarvesNorSlowsItsCrowd` | The slow client's floor went from 100 to 75 kB/s. Three runs of 20 got 62, 77 and 99.8 | 100 kB/s, and the crowd's floor is 85%, where it was 75. All 20 pass, with 154 kB/s or more |
| `TestNoDipAsTransfersBecomeACrowd` | Its floor went from 60 to 50% | 60%. Seed 4 of the downloads gets 59%, and fails. The other 19 get 65 to 86 |
| `TestPathsThatWorkAgainAreSoonUsed` | 625216ba let 3 seeds of 21 miss | f7f81f96 fixed a cause, and again requires 95% on each of seeds 1 to 7 |
| Three stall tests of `internal/lanes` | They counted only late drops, and a lost copy or its straggler had come to count as repeated | cafa5de7 also counts the packets that the flows skip |

## Weaker, and left so

| Test | Change | Judgement |
|---|---|---|
| `TestTheDefaultQdiscThatFollowsAShaperIsRemoved` | Its last step is `tc qdisc replace`, and was `add` | It follows a behaviour that was lost: once a shaper has been deleted and the daemon has put `noqueue` back, `add` fails. That is the [recorded cost](../bugs/device-qdisc-sorts-by-dscp.md#a-shaper-copied-the-length-of-0) of a fix, and the changelog has it |
| `TestALossyPathWithJitterIsNotFull` | Its expected failure is `Sometimes`, and was `Always` | The bug now shows on one seed of three. Nothing requires the other two to stay right |
| The fleet simulation's `mayLack` | A lighthouse may lack a ban on the word of two hosts | A weaker promise, [by design](../fleet-quorum.md), which the manual states. `TestASiteIsCutOff` requires that one host is not enough, and that the word is not passed on |
| The fleet simulation's pause of the authority | It blocks the readers that go ahead, and no longer the ordinary ones | It follows the authority's loop to its new queue, and the network is still frozen. A request that is already in hand can now go on reading |

## The feature changed or went

| Test | Judgement |
|---|---|
| `TestOnlyALateRetryToASuspectPeerDrawsAnError` | The made-up ICMP errors are gone. `TestOnlyALateRetryToASuspectPeerWaitsForIt` has 11 cases for its 8, and forbids such an error |
| `TestADownloadOutlastsARestart` | A segment after the TCP timeout now passes if its socket is open. `TestAnIdleConnectionLastsAsLongAsItsSocket` requires the refusal once that is closed |
| `TestIgnoredDestinations`, `TestEveryKeyReachesItsField` | `tun.drop_local_broadcast` is always in force, and every case requires that |

## As strict, or stricter

| Test | Why it changed |
|---|---|
| `TestWatchfulSocketsResumeInTimeAfterAnOutage`, for `TestOutageLeavesTCPAShortTimeout` | The same five retries. The data must now arrive within 3 s, where only the timeout had to be that short. No socket may get an error |
| `TestTransferResumesInTimeAfterUpgradesInAnOutage`, `TestALossyPathDoesNotShowAsFull` | New names for `TestUpgradeInAnOutageLeavesTCPAShortTimeout` and `TestALossyPathWithRoomIsNotFull`, with the same bodies |
| `TestASendersFullTableKeepsTheFlowsThatWaitInACap` | It delivers the first packets, which now pass the cap at once, and would have thrown them away. All 90 must still arrive |
| `TestSuspectMayRemoveItsTunnel` | The callback became an event, so the tunnel is removed after the tick. Each ping must still have its answer |
| `TestPathThatIsLeftInALongStallLosesNothing` | Its expected failure is now a requirement |
| `TestAForwardedFlowKeepsToOneTransmitRing` | It has a case with DNAT. One packet of 400 is no longer sent from a chosen CPU |
| `TestWhoseCopyConfirmsAChange`, `TestPostgresAsOthersSetItUp` | The same cases. The first checks the old rule, which now bounds the quorum's. The second reads the setting in a transaction that writes |
| `TestKnownIssuesAndExpectedFailuresMatch` | It compares with the bugs' status lines, from which the README is made |
| The older crowd, overload and busy-server tests of `internal/sim` | Unchanged. The simulator's links and losses are the same for them, and its TCP no longer gets help from ICMP errors |

## New expected failures

None replaces a requirement that e3a2b90a had.

| Bug | Test |
|---|---|
| [Paths are regained slowly](../bugs/paths-regained-slowly.md) | Seed 13 of `TestPathsThatWorkAgainAreSoonUsed`, which is new. The fix for the other seeds took it from 83 to 61% |
| [A window starves on a lossy link](../bugs/late-prover-starves-on-a-lossy-link.md) | `TestLegsShareALossyLinkEvenly`, which is new |
| [A host on TCP resumes slowly](../bugs/tcp-carrier-on-starved-cores.md) | `TestTransfersOutliveStalledConnections`, which is new. It only logs a stall of over 3 s, even on idle cores |
