# An audit of the tests that changed after 0.1.0

## The problem

Before 0.1.0, some tests were loosened or deleted after they had failed, and some of those had guarded against a storm of handshakes. So each test or transcript that was
changed or removed from 805f6e7 to 4b42269 was read against its predecessor, by a model that had written none of those changes. Added cases are not listed, nor edits that only follow a signature.

## Put back

| Test | What it had lost | Now |
|---|---|---|
| `TestIdleRelayedPairOutlivesTheRelaysNewTunnels` | After a failure, `punchy.respond` was turned off for every version | It is on again for the Laneway pair, which passes. See below for Nebula |
| `TestLongDatagramsAreNotQueuedForControl` | Its long test request became a reply, as a sender now cuts requests short | It sends both. The request is forged |
| `TestFleetPage`, for `TestFleetPageEnrolsRevokesAndRenews` | The checks that a host has both lighthouses, and that digests show who has the blocklist | Both are back. The rest is stricter: real `ssh`, systemd, and a host that is off |
| `TestDrainThatIsNeverAnsweredEndsAsAFailover` | Its trigger counts knocks, and that count has changed once. It would pass if the fault never came | It requires the fault |

## Weaker, and left so

| Test | Judgement |
|---|---|
| The idle relayed pair of two Nebulas | Their crossed handshakes lose the tunnel behind a Nebula relay too, by the commit's account, which was not measured again. Both ends are Nebula, so the test was wrong for them. Its limits are the same |
| `TestALinkComesAndGoes` | Unpaced TCP is back between Laneway hosts. The two Nebula cases are still paced, as in 0.1.0, on the ground that they stall with no fault. That was not measured again |

## As strict, or stricter

| Test | Why it changed |
|---|---|
| `TestECNIsCarriedAsInRFC6040` | Two cells differ, by [design](../ecn.md#validation): a faulty box's CE and ECT(1) change nothing. Every cell is still checked, by bytes |
| `TestECNKeepsAMarkingQueueShortWithoutLoss` | A drop reason that no longer exists is gone from the sum. It also forbids a false alarm now |
| The doctor's table | The new condition on `lane_loss` is true of the one old row with `path_loss` |
| `TestAnswerFromTheCalledAddress` | A Laneway caller goes on to the better link at once, so its log is read. Its firewall admits only the called address. Nebula's case is unchanged |
| `TestLanesUseBothLinks`, `uplink` and `nic` | They follow [the routing table's rule](../routing-table.md). Ranked links moved from "shared" to "backup", where they are tested. The old routes of `nic` are among 32 cases |
| `TestPackageUpgrade` | Real systemd in place of stand-ins. It reaches each branch of the script that the five old cases did |
| The dashboard | The hosts that are behind are now the majority, which the old query got wrong |
| `checkOneStockTunnel` | A test may have a body of 8 bytes, which the design now allows |
| `TestOneSourceGetsOnlyItsShare` | Its handshakes differ, since copies are now dropped before the queue |
| `TestTheReleasedFormatIsRead` | It leaves out only fields that 0.1.0 lacked |
| The budget transcript | A larger reserve for handshakes, from the same 3,276 probes. It followed a change of the constants, not a failure. The share that data earns was doubled with it |
| `TestLoneTransferMovesOnlyToAMuchFasterLink` | The same three rates and verdicts. The scheduler must now ask for the burst, and only once |
| The transcripts of `compat` | Rewritten with the watch. Failovers come sooner, or 6 ms later. A return to the listen port takes 0.2 s longer, and a silent peer is not sent a round of 32 tests |
| `awaitLanes`, the pacer's 0.5%, the upgrade's 30 ms, `Loss.In > 0.03`, TCP through six crashes, `TestWorstFailoverIsWithinThePromise` | Restored to their older, stricter forms |

## Changed by the auditor, and so still to be checked

| Test | Change |
|---|---|
| `TestMarksOnEverythingAreNotPassedOn` | The same steps. The limit is 2 s once a control message has come marked, and else 30 s; see [ECN](../ecn.md#an-honest-queue-can-mark-for-good) |
| `TestPromisesHoldInChaos` | One run of 90 s for two of 50; see [chaos](../strict-chaos.md#one-run-with-everything). After a failure, the cap of 15 s on a known miss with Nebula became one for each wait. It had counted a later outage and its aftermath |
| `compat`'s `sick_path` transcript | Long knocks follow each other sooner |

## From `409eaad` to the last fixes

A model that wrote none of these changes read each against its predecessor. No seed changed.

| Change | Is it as strict? |
|---|---|
| `2d9e150`: the recorder takes BIG TCP's length from the tap | Stricter. It does so only where the header says 0, and the bytes of such a packet now enter the ledger |
| `9f7380e`: `TestForwardedTrafficKeepsItsOffloads` waits for the device's sizes | Yes for the size of reads. It no longer covers the first second after forwarding is turned on, and holds that wait to 2 s |
| `b145d97`, `3236420`: two harnesses give the plane an alarm | Yes. No assertion changed |
| `82cac5e`: `TestContainersPromptNoLook` waits for the carrier | Yes. The cases and their windows are the same |
| `cc428ba`: `TestVerdictOnADaemonShortOfCPU` has paths with no limit | Its workload changed after a failure, as the old one was not short of CPU. Its verdict is stricter: no other finding may stand beside `cpu` |
| `b8ea152`: the chaos lab waits 5 s longer before it closes the tunnels | Yes for tunnels, lanes and indexes. Flow entries now age 5 s before the close, so their own limit of 12 s is left to `e2e` |
| `a1087f3`: `TestSlowNebulaHubIsSentFewTests` | Stricter: 10 tests and probes for 50, and a new limit of 5.5 s |
| `a1087f3`: `compat.WorstFailover` is 21 ms longer, as tests now average 150 ms apart | Stricter for the test against 3 s, and **looser** by those 21 ms for `TestFailoverTakesNoLongerThanTheWorst`, which passes with the old bound too |
| `a1087f3`: the transcript of a path that loses 30% | **It was looser:** it ended before the move, where it had shown one at 0.4 s. `cacdcdb` runs it to the move, at 2.3 s. That is the seed's luck, as the table below shows |
| `a1087f3`: the other transcripts of `compat` and `path` | They show the same verdicts, from 75 ms sooner to 115 ms later. `silent_peer` now stays on its port, as its title says, but is again sent a round of 32 tests |
| `21a1002`: `TestLanesChangePlacesOnlyOnPathsThatCarryFullSizeData` | Restored. It calls the guard again, and expects no move on a stale proof |

A transcript has one seed, so `compat`'s rig was run on 1,000 new ones before and after `a1087f3`, with a datagram every 10 ms each way.

| Seconds until the move: median, 99th percentile | Before | After |
|---|---|---|
| A dead way there | 0.29, 0.37 | 0.30, 0.38 |
| 30% lost on the way there | 0.70, 2.4 | 0.66, 2.5 |
| 30% lost on the way back | 0.33, 0.52 | 0.34, 0.66 |
| Large packets dropped on the way there | 0.77, 1.2 | 0.77, 1.1 |
| The same on the way back | 0.40, 0.48 | 0.36, 0.46 |

## From `2b1805d` to `f58a9f0`

A model that wrote none of these changes read each against its predecessor. No seed changed.

| Change | Is it as strict? |
|---|---|
| `537169c`: CUBIC finishes a BBR stream half way through its grace | **No, and it is reverted.** See below |
| `537169c`: `TestUpgradeIsInterruptedAtEachStep` waits for its load | Yes. The faults and limits are the same, and the first kill now meets traffic |
| `a341058`: a relayed message 2 counts for Nebula's backlog | Yes. The window and the 100 packets are a direct handshake's. Only its first copy counts, and only for the sender that uses its index |
| `781245d`: relay frames are not a second tunnel | Yes. Their index names a relay entry, so the old check failed on one tunnel too. They still count for foreign bytes and spraying. Neither check sees which tunnel a frame is on |
| `c03ea9f`: `TestWaitOutlastsTheHostsOwnBacklog` | Stricter: 4 s of backlog, for a short wait too. A backlog that is over must now add nothing, where it had 30 sweeps to fade |
| `c03ea9f`: `TestPauseDoesNotLengthenAShortWaitByMuch` is gone | Stricter for a pause that is over. **Looser, by design,** for one that lasts: a wait of 1 ms had to end in 20 ms, and may now take 5 s. That is a limit of promise 4, and is now listed there |
| `96b4e1a`: `TestFlowThatMovesWhileItsWindowLiesInASocketLosesNothing` | Stricter: the old packets come 0.5 s after the new, and the old path may be sent nothing more |
| `af9777c`: `schedule`'s rigs answer a run of probes, where they had set a path valid or ignored the request | Yes. The verdicts are the same, and the scheduler must ask for more |
| `8b7acaa`: `TestBusyTimersLeaveTurnsForHandshakes` | Stricter: 3 ticks for 45 |
| `1057edb`: `TestAnotherAddressIsTestedOnlyOnAPathThatIsFit` | Stricter: a lossy path beside the narrow one |
| `c03ea9f`: `TestTheReleasedFormatIsRead` | Yes. 0.1.0 never had `Lag` |

### CUBIC in BBR's place

The switch could not hide a silence, since it sends nothing again and leaves TCP's timer alone. Nor could it change a benchmark's rate, which ends before the grace.
But it changed a fault test's workload after a failure, for every BBR stream that was slow for any reason, and left no trace in the result. A tunnel whose losses or holds teach BBR a low rate would have passed.

It would be fair if BBR did the same with no tunnel. So the test's 32 streams were run on its bare paths, with the same paths dead for 0.4 s at a time.

| Copies on 4 cores | Runs | Streams with data unsent after 5 s of grace | Their lowest pacing rate | Unfinished |
|---|---|---|---|---|
| 12 | 24 | 0 of 768 | | 0 |
| 24 | 72 | 1,132 of 2,304 | 226 kbit/s | 0 |

None was near 31 kbit/s. At one failure in 76 that does not blame the tunnel, but it does not clear it either, so the test is as it was and may fail that often.

## From `f58a9f0` to `f75c47a`

A model that wrote none of these changes read each against its predecessor. No seed changed.

| Change | Is it as strict? |
|---|---|
| `6e99f9d`: `TestSmallWindowGetsTheShortPath` has a short way back | **No,** though the old test was wrong. It is made up for only in part. See below |
| `6e99f9d`: `TestOneLatePathDoesNotWidenTheSearchBehindANAT` looks 20 times | Stricter for one link, as no look may widen the search. Three links get the same 200 ms of trains. It fails if two queues count as many |
| `6e99f9d`: `TestLossBesideAQueueDoesNotWidenTheSearch` looks 50 times | Yes. A policer must be found in 0.5 s, where one look came after 1 s, and none of the looks may take a queue for one. It fails without the guard |
| `b93544a`: `TestATailThatMetALossIsRepeatedAFewTimes` became `TestADoubtedTailIsRepeatedAFewTimes` | It has three more cases, but **was looser** in two ways: delivery could take a second, and it stopped counting when told that no more would come. Both are restored |
| `b93544a`: `TestECNIsCarriedAsInRFC6040` gives its pieces a checksum | Yes for pieces. But the old input showed that a single segment no longer arrives whole, which broke TCP that signs its segments until `f5601a8` |
| `b93544a`, `210ce63`: `TestEveryFramingDeliversWhatWasSent` and the transcript of a lossy path | Stricter: they only gain cases |
| `8c955fe`: `TestManagerTranscripts` shares its setup | Yes. No transcript changed |
| `f75c47a`: `TestSlowFlowWhoseLaneHasGoneWaitsOnTheBase` | A harder case took the old one's place. It now has both |
| `fields.txt` | Yes. Its new fields are timers, cursors and hints, which an upgrade may lose |

### The small window

The old test's windows heard of an arrival at once, even where the way back took 20 ms. No TCP does, and the scheduler reckons with round trips. So those seeds asked for a gain that it could not foresee.

| Seeds that fail | `f58a9f0` | `a89da98` |
|---|---|---|
| The old test, where the way back is short | 3 of 10 | 1 of 10 |
| The old test, where it is long | 8 of 14 | 9 of 14, and one is among its own three |
| The new test | 11 of 24, but none of its own three | 1 of 24 |
| A long way back, with windows of 200 and 90 that hear of an arrival 20 ms later | 14 of 100 | 21 of 100 |

The new test's three seeds pass without the mend that came with it. `TestRateBehindAQueueThatHasGoneIsNotACapacity` now fails without it.

A long way back has no test of its own. The last row is the fair one, but there an exchange gains only 28%, and the scheduler asks for 30%. So it would pass or fail by its seed, and it is left out.

## Three allowances, read again

A model that wrote none of these tests tried to narrow each. No seed or generator changed.

| Test | It allowed | Now |
|---|---|---|
| `FuzzBlocks` | Anything at all after a `#` among blanks, also where those do not retire a block, and otherwise any result that ended in the last certificate | The exemption is exactly the mark that retires a block. Either way, all that is read must be what the text before gave, with or without the last certificate |
| The twin "loss has long ended, but for tails" | 8, which is 4 datagrams, as each counts for the host and for the peer | 2. Of 150 seeds, 2 count one datagram again, and none more |
| `TestFirewallDifferential` | Any difference from Nebula on whether a rule admits a packet, but for later fragments: 249 in a run | Only on a flow that we have admitted before. We may be stricter on its ping or after a reload, and laxer only after two. The adjustments to Nebula's twin stand, as every byte is compared with the real one's |

A first draft let us be laxer only on a flow whose verdicts had already differed. Four packets showed that the openers can part while the verdicts agree.

The reader also changed one fixture, which is yet to be checked by another. The lanes of the doctor's `transfer` now have their rates. Its row with 8% loss at 1 Mbit/s has the steady figure too,
since [a lane's own no longer counts there](../bugs/light-loss-reads-as-heavy.md), and a new row at 10 Mbit/s has the lane's alone.

## Four late changes

Models that wrote none of these changes judged them. All but the last commit were also run against a daemon with the fault put in.

| Change | Is it as strict? |
|---|---|
| `08c3ed6`: the chaos checker excuses loss in a full queue | Yes for a flow that stays on a degraded path. A daemon that never leaves a lossy one drew the same 20 violations with the excuse as without, 5 of them between Laneway hosts. But **it was looser** elsewhere, as one drop excused a loss of any size. The queue must now have dropped as many |
| `08c3ed6`: a TCP stall with Nebula may be put down to a full path | **Looser,** as one more expected failure. Each lost retry must have met an overflow on a path with no fault |
| `5251a32`: the lost tunnel's test skips if the stream stalls from its start | Yes for its bug: without the fix it failed 6 times of 6, and never skipped. **It was looser** for a stream that never arrives at all. It now skips only if the stall ends in 6.5 s |
| `ee7c151`: `TestNebulaRelaysOwnRequestIsNotTakenForTheGrant` and `TestFarNebulaRelayIsGivenTimeToGrant` do not count a test of the way as a frame | Yes. The limits are the same, and both fail on every seed if the relay's request is taken for the grant |
| `ec62228`: one BBR stream may crawl, for 90 s of grace in place of 10 | **Looser.** The `vlanes` tester judged it an honest expected failure, but it recognises its bug by lateness alone, and not by BBR's rate. A stall, a wrong byte or a second slow stream still fails |

The `vfinal` tester, a model, checked b59a7a9, which raised a stall limit from 100 to 400 ms, and found it sound. The old limit held only because the upgrade dropped the held frames. They now wait 276 ms, and none may be lost.
The `vblock` tester, a model, ran ten broken firewalls against `TestFirewallDifferential` after 352e0b4. Eight fail it, and the other two passed at b7a7fb0 too. It pins how many verdicts differ, and not which.

## Four more

A model that wrote none of these changes read each against its predecessor, and put faults into the daemon for the first and the last.

| Change | Is it as strict? |
|---|---|
| `21db27a`: three senders must keep a host to its low cap, and the expected failure has six | Stricter for the cap, with the same 5%. Four faults in the skipping of reports each fail a test on every seed. But **it was looser** for the host's own light flow: three senders no longer fill the cap, so the cap's tests passed with no share kept for packets. That flow now runs beside the six senders too, and fails without the share |
| `dbbe48e`: a loss is excused only by as many drops | Stricter. The drops are still those of the whole overflow and of every flow, and each tick's loss is held against all of them |
| `9a2d00d`: the lost tunnel's test skips only if its stall ends | Stricter. It still infers the slow restart from the stall, and does not time it |
| `09cd6c6`: a backup with two addresses has a way from each | Yes. The list is still exact and ordered, and the test fails if either address is left out |

That model then changed three tests itself, which another has yet to check.

| Test | Change |
|---|---|
| `TestReplacedTunnelEndsWithItsCertificate` | Its mock keeps the new tunnel with test replies. With requests alone it was [a deaf peer](../bugs/deaf-gateway-never-left.md). It still fails if a spare's certificate is not checked |
| `TestSteadyLossOutlastsThePausesOfLightTraffic` | The figure must be there at every reading, and not only after a loss |
| `TestSteadyLossIsReportedBetweenTwoLosses` | No longer an expected failure. Its peer has the new `TxLossLight` |

## Three changes to the tests of links

A model that wrote none of them put faults into the daemon for the first and the last.

| Change | Is it as strict? |
|---|---|
| `84241ce`: `TestAnExemptionOfTheListenPortHoldsForLanesWhileItLasts` does not count what enters the overlay with a TTL of 1 | A little **looser** than it need be, as that left out datagrams of any length. It now leaves out only a trial's one byte. A pool that is not kept out of the overlay fails all three cases, twice of twice. The number of trials is not bounded here |
| `d60354e`: `TestAHandshakeWithNoRouteIsNotBlamedOnThePeer` waits for its reload | Yes, by reading. Both checks are unchanged, and the reload must now succeed too |
| `d39aec5`: `TestPeerStaysOffALinkThatOnlySends` leaves out the return if the base is on a pool port | Yes, as the old check comes first and always runs. The new one was left out in 3 runs of 10. With the return's reply ignored, it failed 3 runs of 5 and left out the others. It passed in silence then, and if the peer had never moved. Both are now reported as skips |

## Two relay tests and a deleted one

The `vrelay2` tester, a model that wrote none of them, compared them with acf952b. There both relay tests took any loss for an expected failure, so their limits are stricter.

| Test | Is it as strict? |
|---|---|
| `TestPausesOfOurRelayLoseNothingFromANebula`: up to 100 lost are an expected failure | Stricter, and the README lists that loss. It failed 1 run of 26 on overloaded cores, with 8,133 missing. By Nebula's log it was still sending its backlog when the count ended |
| `TestBusyHostRenewsBehindANebulaRelayWithoutLoss`: up to 500 | Stricter, but it excused any drop of ours other than the sender's `no_relay`, and its row in the README did not cover its case. It failed 1 run of 26, with 936 lost [at the relay](../bugs/relay-hold-overflows.md). Its case with a default socket is gone, so only a unit test holds the pace of a release |
| `TestADrainWaitsForNoLane`, deleted in `d418ae4` | Yes, by reading. The wait that it tested is gone. `TestSuccessorSendsBehindWhatIsQueued` and the upgrades on transmit rings cover what replaced it |

That model then changed both relay tests, and [that was looser](#four-changes-and-the-expected-failures). The limits were the same. Loss was excused by as many drops at the test's sockets, or at Nebula's sockets and device.
The rest is an expected failure, and fails if either of our hosts has dropped anything. Both now require order and no duplicates, and both wait 2 s for what is in flight.

## Two excuses in the chaos checker, and the tests of retries

The `vtcp` tester, a model that wrote none of them, read the first two and put three faults into the daemon for the last.

| Change | Is it as strict? |
|---|---|
| `7a98bf2`: a dead path may take some of the retries that a full queue is blamed for | **Looser,** and logged as an expected failure. A slow failover still fails, as UDP's gap must end within 1 s. One loss to the queue is now enough. The excuse also covers a Laneway sender, whose copies should prevent that stall |
| `7a98bf2`: a reset ends a real client's wait | **It was looser** than its evidence, and is not logged as an expected failure. A reset in mid-transfer ended the wait too, and any kill in the pair during iperf3's hang then excused the error. Now the connection must have had no data, and the kill must come first |
| `236b4dc`: `TestFailoverResendsTheFirstRetry` wants a copy toward Nebula, where it wanted none | Yes for the new behaviour: it fails without the change. But no test of tails failed when the first retry was also repeated with no failover. `TestOnlyAnUnansweredTailIsRepeatedTowardNebula` now has that case. On real daemons, the new copies cost no tunnel with Nebula 1.6.1 or 1.9.5 |

Another model, which wrote neither, checked those two mends (`8de6469`). Both are stricter. The new case of each test fails when its fault is put in: a reset that excuses a stream with data, and copies after 200 ms of silence.
The half-open case is no expected failure, as [it comes with no tunnel too](../bugs/unexplained-hangs.md) and is not our bug. Its error still fails a run, unless nothing was received and a kill in the pair came before the reset.

`TestMovesKeepOrderAtANebulaReceiver` failed once in 39 runs of its move by choice, and the message was lost. It then passed about 160 runs, and failed most on overloaded cores, 47 times because the tunnel had not returned in 15 s, and otherwise by loss.
The return needs 24 probes in a row, each answered within a probe timeout or 50 ms, and one late answer puts it off by 2.5 s.
With Nebula stopped for 110 ms twice a second it took 6 to 29 s, at b7a7fb0 and on either side of `02aaf23`, and 3 s without. That is the likely cause, and [is mended](../bugs/late-answers-put-off-the-return.md). The test is unchanged.

## Three changes that came with spare paths and backup hops

A model that wrote none of them put faults into the daemon for each.

| Change | Is it as strict? |
|---|---|
| `54d30bd`: `TestIdleTunnelSendsOnlyPunches` wants punches from four ports toward a Laneway | Yes, for the new behaviour: each port has the old bounds, and the number of ports is exact. It fails if the listen port's punch is doubled or missing, if spares are punched without `punchy.punch`, or if their probes are repeated |
| `547a6ba`: `hellos()` counts two lengths, for 16 ports and 15 | Yes. Its tests fail if a Hello is sent twice, if waiting ones are answered singly, or if it names no ports. As before the change, `TestFirstHelloAlreadyWantsLanes` **passed if the first Hello wanted none.** That is mended below |
| `7be9131`: `TestAPathMayBeHeldOnlyToAnEqualNextHop` permits a path by the backup | Yes for what is permitted, which is still exact. It fails if a backup is among the ordinary hops, or a link outside the route is permitted. But it does not check the longer list that admits backups: a `never` link there passes, though nothing may be sent by it |

## Four changes, and the expected failures

A model that wrote none of them put faults into the daemon for all but the two relay tests.

| Change | Is it as strict? |
|---|---|
| `e4ccfc2`: `TestOtherGatewaysAreCalledWhenAFlowsOwnDoesNotAnswer` wants no packet waiting after 2 s, where it wanted 15 | Yes, with `TestWhatAFlowHasWaitingGoesFirstByTheStandIn`. The first fails if the others are not called, if one stands in early, or if the packets stay. Only the second fails if they are dropped or sent last. **Neither sees two of them swapped** |
| `dcfd2e2`: `TestNewHopToNebulaDoesNotOvertakeTheOld` kills the short path, where it made it lossy | Yes. A new tunnel now keeps off a lossy path, so the old scene had nothing to overtake. The limits are the same. It fails with no drain, and if the old hop stays on its path. 40 seeds pass |
| `9dad836`: `TestBusyHostRenewsBehindANebulaRelayWithoutLoss` and `TestPausesOfOurRelayLoseNothingFromANebula` | **They were looser.** Any overflow of a socket was excused, even if a burst of ours had caused it, and our own drops then went unchecked. Now the first excuses nothing. The second excuses only drops at the sending Nebula's device, which never reached us, and then still checks our drops |
| `TestFirstHelloAlreadyWantsLanes` only counted Hellos | It now delivers the first alone, and asks the responder. A first Hello that wants none fails it. The old count is `TestInitiatorSendsOneHelloAndOneAnswer` |

The relay in the first of those relay tests has room for a whole hold, so the pace of a release is still left to `TestHeldFramesLeaveInOrderAndAFewAtATime`.

The same model read every skip. That of the lost tunnel's test hid a stall of up to 6.5 s, which is now an expected failure. Two in `TestUpgradePausesForNoNetlinkCall` are for a machine where `strace` does not work.

It also ran each test that passes its symptom to `knownbug.Sometimes`. These bugs had no test that showed them in that run:

| Bug | Now |
|---|---|
| [Most paths lossy](../bugs/most-paths-lossy.md) | 160 seeds in place of 40, with the same limit for each 40 |
| [Moves on starved cores](../bugs/moves-lose-on-starved-cores.md) | A simulated stall shows it on every seed |
| [Nebulas that call back](../bugs/relayed-nebulas-that-call-back.md) | A new test makes their handshakes cross |
| [An upgrade on rings](../bugs/upgrade-on-rings-loses.md), also [toward Nebula](../bugs/upgrade-changes-the-transmit-ring.md) | The release is held to another CPU than its successor |
| [A few lost at a Nebula relay](../bugs/relay-hold-overflows.md), [a few after our relay's pause](../bugs/paused-relay-renews-and-loses.md) | Unchanged. They are not traced, and have shown in 1 and 4 runs of 100 |
| [BBR's crawl](../bugs/unexplained-hangs.md) | Unchanged. It shows about once in 76 runs |

## Three changes to the firewall's and the plane's tests

A model that wrote none of them put 19 faults into the daemon.

| Change | Is it as strict? |
|---|---|
| `f1363fe`: `TestTheKernelTellsWhoOpenedAConnectionFirstSeenMidway` and `TestAcceptedTellsAServersConnectionsFromItsCalls` replace two tests and three expected failures | They fail if the kernel is not asked, is asked of the wrong port or with no device, or if a call from a listening port passes for accepted. **One case was lost:** a demoted peer that speaks before we do. It is back as `TestADemotedPeerThatSpeaksFirstLosesAnInheritedConnection`, and [found a bug](../bugs/refused-packets-each-ask-the-kernel.md) |
| `0334c62`: `TestConnectionStaysWithTheGatewayThatItBeganBehind` replaces an expected failure | Yes, for TCP. It fails if a connection moves, or stays with a gateway that refused it or never answered. **The old test's flow was UDP, and that still moves,** as with Nebula. The tests of gateways pass without the check for TCP. The preference for a connection's own gateway had no test, and now has |
| `b24efac`: `TestEarlyDataOutlivesASweepAndIsCountedOnlyIfDropped` ends the handshake before it sweeps | It fails if data is swept during the handshake, a sweep too soon or never, or is miscounted. **It was looser in one way:** it never added the tunnel while the index was expected, as the mesh does. Two of its cases now do |

## Six changes to the lab, the relay tests and the expected failures

A model that wrote none of them read each, and ran the changed tests, but for the upgrades on rings. None is looser than what it replaced.

| Change | Is it as strict? |
|---|---|
| `e084fc8` adds `TestLightTunnelSearchesAsSparinglyAfterAnOutage` | It changes no other test. Without its fix it fails, though **at only one of its 84 outages,** so a change of timers could blunt it |
| `43cdf38`: the lab starts a Nebula again if it gave up on its IPv6 route | Yes. It goes by a message that only Nebula logs, so an exit of Laneway's still fails. Its test fails without the wait, and without the second start |
| `0000c36`: two relay tests excuse no socket's overflow | Stricter, by reading. The limits of 500 and 100 stand, and our own drops fail them whenever anything is lost |
| `8fdddf6`: `TestFirstHelloAlreadyWantsLanes` asks the responder | Stricter. It fails if the first Hello wants no lanes. The old count is kept whole under another name |
| `9680d8b`: 160 seeds for the one sound path | Stricter. The first 40 and their limit are the same. The third batch shows two misses |
| `9893628`: expected failures that show their bugs | Yes. The stall of 150 ms still fails on any late datagram, and does if the wait for stragglers is cut to 15 ms. The lost tunnel's excuse has the skip's own bounds. The paused Nebula's test showed its bug, with 78 lost |

`TestUntunedNebulaLosesNothingInAPause` and `TestPathThatIsLeftInALongStallLosesNothing` put no limit on their loss, so neither would notice its bug getting worse.

## The split of the test of deaf peers

A model that wrote neither `163d4ae` nor `5ba26b4` ran 20 seeds of each scene, with `isNewcomer` and without.

| Callers begin after, and come every | Seeds that fail with it | Without | Test |
|---|---|---|---|
| 4 s, 500 ms | 0 | 20 | `TestPeersThatCannotHearAHubDelayNoOtherCaller`, now a plain test |
| 2 s, 100 ms | 20 | 20 | `TestPeersThatCannotHearAHubDelayNoBurstOfCallers`, an expected failure |
| 2 s, 500 ms | 5 | 20 | The old scene, which neither kept |

The limit is the same, and the split is stricter in that the old test could not fail. But **it was looser** in its workload: the old name went to an easier scene, and the old scene, which still fails, had no test and lay outside the README's row.
It is back as an expected failure, `TestPeersThatHaveJustCalledAHubInVainDelayNoOtherCaller`, and the row covers it.

## The tests of a link that only sends

A model that did not write `46fc3ac` read its changes to `e2e/links_deaf_test.go`, and put faults into the daemon. **The tests are at least as strict as before.**

Three skips are gone, and the test of loss, which was an expected failure, now allows none. It sends 800 long datagrams a second for 3 s, where it sent 100 short ones for 2 s.
Its links no longer have a rate. That load is a fifth of the old rate, so the only loss that it can no longer see is a burst into a queue of 5 ms, which it never failed on.
The searches are now steered, so the limit of one roam is no longer checked where a search ends on a pool port, or moves only the base.

| Fault | Result |
|---|---|
| An address that was given up is roamed to untested | All three tests fail, in 2 runs of 2 |
| An address that only the base has left is not remembered | Its case loses 80 datagrams, in 2 runs of 2 |
| A tunnel that an Away packet confirms stays where message 1 came from | **Not caught,** in 7 runs, nor in 2 at that commit, all on busy cores. The old test could not fail on it either |

## Search ports, unnumbered links and four smaller changes

A model that wrote none of them read each against its predecessor. It put in faults for the first and the fifth. No seed changed.

| Change | Is it as strict? |
|---|---|
| `8cc0b06`: `TestLateRoundsTryEverySearchPortOfANAT` wants 15 ports, where it wanted 16 | **Looser.** The old count failed 13 seeds of 100, but CI's three all try 16, so a search that never tries the last port now passes. It should want the ports that the peer's Hello names |
| `da7c00c`: `TestTheKernelTellsWhoOpenedAConnectionFirstSeenMidway` wants two questions in one case of eight | Yes. The verdicts are the same, and the questions are still exact, so one for each packet fails it |
| `d6218e9`: the test of a withdrawn next hop keeps only its half with Nebula | **Looser,** as the fix that the other half tested [was undone](../bugs/withdrawn-hop-loses.md). The README lists the bug. Its expected failure puts no limit on the loss, where the README says 0.2 s, and neither half checks order |
| `c08f010`, `87fbdb0`: the other changes to `e2e/links_unnumbered_test.go` | Yes. The backup's steps and limits moved into a helper unchanged, and the rest is new |
| `92fddf1`: `TestKnownIssuesAndExpectedFailuresMatch` replaces the check that the README names each expected failure | Stricter. The link must be among the known issues. It fails if a row is taken out, and now also if one has no test |
| `c153712`: `upgradeDuringARenewal` and `lossAsAPathGrowsLonger` return their loss through `lossOf` | Yes. The old tests still fail on one lost datagram, and keep their checks of stalls and of order |
| `ac29541`: the fleet's tests stand in for `timeout` | Yes. The bench still counts and fails each `ssh` and `scp`, and `TestFleetPage` runs the real `timeout` with the page's limits. No test covers the limit in `checked` |

Both looser tests have been tightened. The first wants 16 ports again, and 15 only if they lie beside the listen port's place. The second checks order, and fails on a stall of over 3 s.

## Trust, configuration and the status

A model that wrote none of these changes read each against its predecessor. It put in a fault only for the late network. No seed changed.

| Change | Is it as strict? |
|---|---|
| `3e2fc97`: `TestABlocklistOutlastsItsFoldersMount` replaces `TestAFolderThatIsMountedByHandIsMissed` | Stricter where a daemon has seen the list, as it runs a real one. It drops the first start, where the old test asked that every empty folder be refused. It missed [three faults](../bugs/blocklist-behind-broken-folder-link.md), which now have tests |
| `3e2fc97`: `TestReloadOfABrokenFileChangesNothing` has no blocklist among the changes that must not apply | Yes, for the new promise. The firewall and the MTU still show a partial reload, and `TestARefusedReloadStillRevokes` checks that the list only grows |
| `21cf85e`: a case in `alerts_test.yml` replaces `TestMissedPushNamesTheHostWithoutTheShorterBlocklist` | **It asks for less:** that no host is named, where the old asked for the right one. It compares all firing alerts, so a wrong name fails it. The case does not check that the new alert ends |
| `edfcb93`: `TestInitInARestoredDirectoryGivesNoAddressTwice` wants a refusal | Yes. It tries two ways to restore, and wants no certificate written. It missed a copy made of hard links, which is now a third |
| `edfcb93`: two tests of the fleet's scripts remove the stamp | Yes. Otherwise the stamp would have hidden the check by the hosts, which is what they tested. They have since gone with the scripts |
| `8ab11fb`: `TestADemotedPeerLosesAConnectionFirstSeenMidway` | Wider: two servers, either speaker, and an upgrade. The demoted peer now speaks before our server does, where the old test had it the other way round. `TestAgreesWithModel` copies the new rule, so it is no independent check |
| `85626f2`: `BadRemoteAddr` for `NoRule` in the firewall's `conntrack_test.go` | Yes. The same packet is refused, one check earlier |
| `a87f599`: the hint in `guard_test.go` | Yes. The file is still refused, and the hint is nearer |
| `20ef39b`: the times in the lighthouse's `watch_test.go` | Yes. They are still exact, and the slow names come at 6 s, not 10. The static name now takes 400 ms, which the old default would fail |
| `20ef39b`: 3 s in `TestLighthouseHearsOfAHostWhoseNetworkComesUpLate`, where a draft had 1.5 s | Yes. It is the limit of the script that found the bug. With the fix taken out, three of its seven cases fail |
| `17d5160`: `TestPackageKeepsThePathInTheOperatorsCopyOfTheUnit` | Yes. It lost only the unit of 0.1.0 |
| `1a97fad`: `TestTwoEqualPathsAreNotSaidToBeOneBottleneck` replaces `TestTwoEqualPathsAreTwoBottlenecks` | **Looser.** "1 to 4" passes, which is the widest answer for four flows. It forbids the false "one", but the two paths are still not counted |
| `1a97fad`: `TestTheFigureOfARecentBurstSaysWhenItWasMeasured` replaces `TestOneLossDoesNotBringBackARecentBurst` | **Looser.** The old figure may now stand for 70 s, if it is dated. The manual says so. The test of an old burst is unchanged |
| `1a97fad`: `TestDataThatCouldNotBeReportedIsLostOnlyIfItWas` | Stricter for data that arrived. **Looser** for a cut both ways, whose real loss had to count as lost and may now all be unconfirmed. The sum is held to 10%, and another test holds reported loss exactly |
| `1a97fad`, `94c0bd2`, `18d462f`, `8ab11fb`, `ffaf971`: five expected failures became assertions | Stricter, with the same loads and limits. The one on gateways missed [the restart of a connection's own](../bugs/late-gateway-takes-its-flows-back.md) |
| `94c0bd2`: the table in `cli_test.go` | Yes. It is still compared whole |

## The gate, a Nebula's tunnels, closes, tails and the peer's record

A model that wrote none of them read each hunk of those tests that removes a line, since da8302b. Most turn an expected failure into a requirement, which is stricter.
Those that were deleted ran 0.1.0 or b7a7fb0, or imitated their handover. These changed a limit or a workload:

| Change | Is it as strict? |
|---|---|
| `TestNebulaThatGoesBackToItsTunnelAtOnceLosesNothing`, and the return in `TestLastingDataTellsAReturnFromStragglers`, now go on sending | **Looser.** One burst is still lost, and the second used to pass with one. `TestNebulaThatGoesBackForOneBurstLosesNothing` now keeps the first's old workload as an expected failure |
| `TestOldTunnelsLaterDataWaitsBehindEarlyData` replaces `TestEarlyDataOutlivesTheOldTunnelsStragglers` | **Another case.** The old one now loses five packets, where it lost none. Promise 2 allows that |
| `TestRelayedNebulaIsSentNoCloseWhileItMayGoBack` replaces the test of a call after our close | It was looser, as a spare that never ended passed. It now also wants one tunnel at each end |
| `TestDataThatCouldNotBeReportedIsLostOnlyIfItWas` adds the unconfirmed to the lost | **Looser.** After a cut both ways the sender counts 0 of 2,000 as lost, where it had to count them all. That follows the new meaning of the figure |
| The tests of a call to an absent host wait for no answer | The same limits. But no loaded test of theirs now reaches the code that keeps or closes the wrong host's tunnel |
| `TestBBRFillsPathsOfUnequalLength` wants a mean of 78% over 24 seeds, for a median of 90% over 9 | A lower figure, but it hides no regression: the new test gives 82% at da8302b, and 83% now. Its comment's 86% is of 90 seeds |
| `TestLanesThatANATHasForgottenAreNotShownAsUp` has no light traffic | Stricter. It wants every lane idle and no loss, and the old workload has a test of its own |
| `TestTuningJumboFrames` pings with 3 bytes fewer | Yes. That is the whole of the manual's new MTU |
| `TestRelayThatIsDownIsCalledSeldomUnlessTheHostIsSought` allows 100 datagrams in ten minutes, for none | Looser by design, and it now wants the tunnel back |
| `TestRelayedNebulaOutlivesTheRenewalsOfAHostWithTwoAddresses` and `TestRelayedNebulaThatGoesBackOutlivesOurClose` | Stricter: 40 lost datagrams now fail them |
| `TestRenewalWithASlowReplyLosesNothingOfANebulaRelaysOwnData` | Stricter by a check of order. Its expected failure still allows any loss |
| `TestLastSegmentArrivesWholeAndOnceAtAnyPathMTU`; two tests of slices that first use up the flow's tails | Yes, together |

| Fault put into `internal/plane` | Its unit tests |
|---|---|
| New packets pass those at an open gate | Five fail |
| Any data on an older tunnel counts as a return | Two fail |
| No replay check of a packet that came in pieces | **Not caught.** By reading, the guard drops the copy as well |
| Early data that the old tunnel has passed is opened | **Not caught.** By reading, it is refused a rank as well |

## Windows by default

These were listed by the model that changed them. The next section has the verdicts of another.

| Test | Change |
|---|---|
| `TestTransfersAreStreamsOnlyWhereTCPCannotFillThePath` | Deleted with its rule |
| `TestTransfersGiveWayOnlyIfAsked` | `TestTransfersGiveWayToCalls` wants the same 15 ms, by default |
| `TestShedDropsOneSuperPacketAndNothingElse`, `TestACapOnOnePeerDropsNothingThatIsPacedToAnother`, those of `shape.Smoother` | Deleted with `give_way` and early pacing |
| `TestVerdictOnLightLossOverALongPath` | The same limits, with `lanes.windows: false` at one host. `TestRepairedLossIsShownButNotBlamed` has the default |
| `TestSlowFlowsLeaveALossyPathAndStayOffIt` | The same limits. It knows flows by their length, so it now leaves out chunks and Acks |
| `TestTransferResumesInTimeAfterALongerOutage` | Between Laneways its expected failure need not show: one seed of three resumed in time |
| `TestOnlyOldRepairsThatWouldSwampALegAreGivenUp`, `TestNoPacketOutlivesTheLifetimeOnAPathThatOnlyTrickles` | **Changed by [design](../slower-failover.md):** an old stream that advances now lasts until its flow's next packet. `TestANewPacketPassesAStreamsVeryOldOnes`, `TestAStreamEndsOnlyOnceItHasStoppedAdvancing`, `TestASecondRetryPassesAStreamsOldPackets` and `TestTransfersFailOverToMuchSlowerPaths` follow them |

## Windows, striping, relay lanes, NATs and busy hubs

A model that wrote none of them read each hunk of the tests and of `lab/chaos` that removes a line, since 48e3a53. It ran none. These now ask for less:

| Change | What is lost |
|---|---|
| `TestAStreamEndsOnlyOnceItHasStoppedAdvancing` replaces `TestNoPacketOutlivesTheLifetimeOnAPathThatOnlyTrickles`. `TestOnlyOldRepairsThatWouldSwampALegAreGivenUp` is deleted | **Reversed by design.** A stream that trickles had to be given up, and now must not be. The test bounds only a silent one |
| `TestBusyServersClientsLeaveFaultyPaths`, which is new, was then changed | **A fault test was loosened.** Every transfer had to be off the faulty paths at 3 s. Now one that left for a moment and came back passes. The limit on stalls stands. It should also bound the time spent there afterwards |
| `TestDialIsNarrowWhileTheLighthouseAnswersAndNoPathIsKnownDead` has a Nebula lighthouse | **Narrower by design.** Its limit of 16 copies no longer holds with a Laneway lighthouse |
| `TestTransferResumesInTimeAfterALongerOutage` | The limit is the same, but between Laneways it can no longer fail on that limit, nor show that the bug has gone |
| Two new tests in `sim/stripe_test.go`, at `0aff830` | **Loosened with no reason given:** from over 5 paths filled to over 3, and from pinned for half of the time to a third |
| `TestTuningOneJobOnManyLanes` | It follows the manual's new recipe, so MPTCP, parallel rsync and ranged HTTP are not run. It then went from 10 to 40 Mbit/s so that the verdict comes sooner, and reloads by a signal, not by the manual's command |
| `TestReplayedAndMovedPacketsAreDropped` and `TestUpgradeRemembersWhatWasDeliveredAndAllowed` accept `repeated` | Copies must still be dropped and counted. But an attacker's copy of a TCP segment on a lane now counts as the peer's own repeat, so `replay` does not show it |
| `TestAHostWithManyPeersChecksThemInTurn` | It allows 8 more look-ups in a check. That is still a constant |
| `TestStreamsOutliveFaults` | Its precondition, that some transfer is a stream, may hold at any of several moments. The faults and limits stand, and each now also runs striped |
| `TestHardeningARelayForwardsAReplayedFrameOnce` | It replays lane frames, and no longer Nebula's kind |
| `TestNeitherSideOfASharedPathStarves` | Its new long paths leave others 60%, not 80%, and are 85% used, not 90%. The old cases are stricter: our share must be 60%, not 30% |

| Change | Is it as strict? |
|---|---|
| `TestDownloadThroughANATNeverMissesAPath` is deleted | Yes: it could not fail, and `TestDownloadThroughANATFindsEveryPath` asserts the same. But its seed, 23, was dropped where it could have become an assertion |
| `isHello`; `TestResentTailWaitsForWhatItHasPassed` | Yes. The Hello is longer, and the one drop has a new name |
| `TestNoReplayDropsOnLanes40msApart` and others that limit replays add `repeated` | Yes. Without it they would have been looser |
| `TestTransfersGiveWayToCalls` replaces `TestTransfersGiveWayOnlyIfAsked` | Yes: the same 15 ms, with no setting. The tests of shedding and early pacing went with their code |
| `TestVerdictOnLightLossOverALongPath` | Yes, with windows off, as they were before |
| `TestSlowFlowsLeaveALossyPathAndStayOffIt` | Yes. What it leaves out cannot carry UDP |
| `TestSuperPacketsKeepTheirUsualSizeWhileTheHostForwards`, `TestForwardedTrafficKeepsItsOffloads` | Yes. The size is now constant, so only the wait for its change has gone |
| `TestFramesThatFitNoPathLeaveADeadOne` replaces `TestFragmentedFramesLeaveADeadPath` | Stricter, like the other expected failures that became assertions |
| `TestNATThatCannotBePunchedHasLanesThroughALanewayRelay` replaces `TestNATThatCannotBePunchedLeavesTheBaseAndAReason` | Yes, for the new behaviour. The limits on order, stalls and loss stand |
| `TestJoinedHostsAreRelayedByTheLighthouse` replaces `TestPolicyNamesARelay` | Yes, for the new default. It no longer names a relay in the rules, as the tests of `fleetcmd` still do |
| `TestBBRFillsPathsOfUnequalLength` | Stricter: a median of 90% again |
| `lab/chaos` | Yes. It knows lane frames, some hosts stripe, and it excuses nothing new |

## Two tests restored

The model that restored them wrote this, and no other has read the changes.

| Test | Now |
|---|---|
| `TestTuningOneJobOnManyLanes` | It runs the manual's command again. That had called a daemon stuck after 3 s, though the key was in force. By reading, a reload then waits for the disk and the kernel's rtnl lock. The daemon now acknowledges the request, and the command waits 30 s more for one that has. `TestASlowReloadIsNotTakenForAFrozenDaemon` holds that. The overload itself was not repeated |
| `TestTransferResumesInTimeAfterALongerOutage` | Its expected failure must show between Laneways again, and did on 20 seeds of 20. **The bug is not mended, and the timing changed:** the outage of 9.5 s is stretched until TCP's last retry is 2.6 s old, as a window puts that retry off |

## What 0.2.0 had loosened

A model that wrote none of these changes read each, and ran the old form where the table says so.

| Test | Old form | Judgement |
|---|---|---|
| The two in `sim/stripe_test.go`, and the reload in `TestTuningOneJobOnManyLanes` | Already restored | `TestTransfersKeepToOneLaneWhereStripingGainsNothing` passes 30 seeds |
| `TestTransferResumesInTimeAfterALongerOutage` | Already restored | As strict. Its bug showed on 30 seeds of 30 |
| `TestTuningOneJobOnManyLanes` at 10 Mbit/s | **Fails 2 of 30** | The faster path hid [a bug](../bugs/slow-full-path-is-not-named.md) |
| `TestASeriesIsTakenAsItsDatagramsWouldBe` with 120 seeds | **Fails on 75 and 99** | The same bytes are delivered, but an Ack's ranges differ. With `Acks.Crowded` off, no seed with streams below 240 differs. So GRO changes only where an early Ack falls, which nothing promises. It stays at 60, and **a redraw can fail it** |
| `TestNebulaThatGoesBackToItsTunnelAtOnceLosesNothing`, `TestEarlyDataOutlivesTheOldTunnelsStragglers` | **Each loses 5 of 15** | Both are among [the cases that the wire leaves undecided](../bugs/closed-tunnel-takes-the-top-rank.md#what-is-left), where a drop keeps the order. Not restored |
| `TestNeitherSideOfASharedPathStarves` at 70% | **`wan/late` has 65%** | A share of speed, and none of the five promises. Not restored |
| That, and `TestAPathIsFilledWithoutFloodingIt`, on seed 1 alone | **`crowd` drops 9.6%**, against 6. The rest meet today's limits | The same |
| `TestDownloadThroughANATNeverMissesAPath` | Seeds 1 to 30 pass | It could not fail |
| The three of `1a97fad0` | Not run | Expected failures became assertions on a status that says what it does not know. Data that is cut off both ways may now count as unconfirmed, and not as lost |
| The waits of 6 ms after a drain, 2 ms at a gap and 15 s for a join | Not run | Each follows a wait that the design added |
| The calls to a relay that is down, the 8 look-ups, the narrow dial, the verdict with windows off, and a stream's lifetime | Not run | Each follows a change of design, and guards none of the five promises |

Of the simulated tests that had failed on other seeds, `TestStallsTakeNoMoreNATSessions` and `TestOverloadedServerMovesFewNebulaTunnels` pass 30, the latter once at its very limit.
`TestOverloadedServerIsNoFault` [fails one](../bugs/overload-passes-for-a-faulty-path.md).

## From `f53a75df` to `de8e366b`

The same model read each hunk of the tests that removes a line, but only the start of a long replacement. It ran none for this.

| Change | Is it as strict? |
|---|---|
| `TestCLIShowsAMixedFleet` | Yes for what status shows. It no longer fails if the base moves for a stall, and any lane's move lifts the check for port 4242, where only the base's should |
| `TestAnInterruptedListingIsRepeated` | Stricter: every listing must be whole. Its changes stop after 300 ms, so it no longer covers the error for those that never do |
| `TestFirewallDifferential` | **One more verdict differs from Nebula's**, 250 for 249, as the model now notes served peers as the daemon does. The count is still exact. That packet was not traced |
| `TestAHostThatNobodyAnswersWaitsAndThenSaysSo`, and the end of the hold in `gossip` | Reversed by design: such a host now admits nobody, which its successor holds |
| `TestFragmentThatOvertakesItsFirstIsDroppedAfterAMove` | Stricter on order, at the cost of one counted drop |
| The revocations and the empty ledger in `fleetcmd` | Stricter: they now want refusals |
| The limit of 10 MiB on a config, and the directory that `nebulaapi` leaves | Changed by design, and still exact |
| The rest | They follow signatures, or add cases |

The auditor itself changed `TestLanesDoNotLeaveASoundNextHopForALossyOne`, [for this reason](../bugs/lanes-move-for-nothing.md#longer-stalls). No other has checked that.

## From de8e366b to c63caf53

| Test | Change | Reason given |
|---|---|---|
| `TestIdleTunnelSendsOnlyPunches` | Allows probes to a Nebula | The cost of finding an idle Nebula's dead path |
| `TestEveryOtherPingToANebulaStandsInForATest`, renamed | 220 datagrams became 300 | The cost of a cure for failover with a Nebula |
| `TestSlowNebulaHubIsSentFewTests` | 10 became 11 | Likewise |
| `TestDiscoveryByDNSOnALighthouse` | Wants SERVFAIL from a Laneway that has just started | It cannot know yet that a name is unused |
| `TestEntriesThatAHostHandsBackStillLapse` | Restarts its host, and waits | Entries lapse only once hosts report that time |
| `TestLanesDoNotLeaveASoundNextHopForALossyOne` | Waits 3 s before it repairs the hop | Not every lane had left it |

A tester, a model, later read those. The first three are looser, as their reasons say. The last no longer covers a hop that returns within 3 s. The other two are as strict.

## From 3eac1156 to 0fbc3c6c

Three testers, all models, read the hunks that remove a line. None had written any. All are as strict or stricter, but for these:

| Test | What it no longer holds |
|---|---|
| `TestNebulaThatLeavesItsRelayLosesNothing`, and the helper `arriveBy` | A first gap now costs 2 ms, which is [the fix](../bugs/veth-reorders-beside-rps.md) |
| `TestARestoreLeavesASpotHostTheTimeToRenew` | Its first input now asserts that the host is forgotten. That case is [open](../bugs/lost-ledger-forgets-running-spot-hosts.md) |
| `TestAHostThatMissedALighthousesPromotionStillAdmitsIt` | It waits for directions. Admitting at once had let a demoted lighthouse in |
| `TestVersionOneCertificateLeavesAHostItsIPv6Address` | It covers only one key, by design |
| `TestNebulaBehindANebulaRelayResumesAfterItsPeerCrashes`, `TestStreamFromNebulaLeavesEachLossyPathInTime` | They were expected failures. The first now asserts once the closes are saved, and the second allows 1 late fault in 50 |

## From 316aa351 to 1d09b9ca

Five testers, all models, read the hunks that remove a line. None had written any. Most turn an expected failure into an assertion. These ask for less, or changed their set-up:

| Test | Change |
|---|---|
| `TestASenderOutlivesALimitOnItsMemory` | It must now pass, byte for byte. But it waits until the daemon has seen its limit, so one that is lowered under load is not tested, and its grace grew from 1 s to 30 |
| `TestOneConnectionThatFillsASlowPathIsNamed` | It must now pass at both ends. It polls, so a verdict that flickers would pass; a simulated test covers that |
| `TestAFullQueueKeepsRetriesAndTheNewestPacket` | Its path marks first, so it no longer covers a leg that has not been measured |
| `TestSomePathTakesEachGatewayOfALink` | It tries 48 ports for 32, as half are now held |
| `TestANameLeadsToItsHostThatIsRunning`, which is new | It asks again if no answer comes. A wrong one still fails it |

`TestSwampedServerIsSearchedForSparingly` is unchanged, but now fails 1 seed of 30, outside CI's, where it failed none.
