# Partly open: a relayed Nebula was left on a tunnel that we had ended

> **Open: flows take over 3 s to resume.** A relayed Nebula waits up to 30 s if its relay crashes, or stops under a tunnel that it had answered, or recv_errors are off.

**Found by** the `peers` and `mixed` testers, models. Scripts: `peers-relayed-nebula-stranded-after-pause`, `mixed-relay-stopped-cleanly-stalls-nebula`. Promises C7, N11.

**How it showed.** A relay that paused for 13 s cut a Nebula off from a Laneway host for 35 s, where a fleet of Nebulas lost no ping. Stopping one of two relays
cleanly stalled a Nebula caller for 18 s, where killing it cost 0.8 s.

**Cause.** Through a relay an unknown index draws no recv_error, so Nebula learns of a lost tunnel only by its own timers. We ended a silent tunnel after 11 s, where
Nebula takes 15 to 20, and ended one whose relay had gone at once. In neither case was the peer told or called.

**Fix.** A relayed tunnel or a hop is given as long as Nebula may give it: `pending_deletion_interval` and two of `connection_alive_interval`. It is then sent a close, which a
paused relay passes on when it wakes. A peer whose tunnel carried data in the last 5 s and then loses its relay is called again.

**First attempt.** Calling again brought the pair back in 12 ms, and the script still stalled for 4 s. Nebula had the lost tunnel still, went back to it at its next check, and stayed
until the new one's. So a close is sealed before the tunnel goes, and sent by the new one's way.

**Second attempt.** With 30 s in place of the 5, `TestPromisesHoldInChaos` found tunnels left over: an operator's close of a relay made its idle pairs call each other again.
`TestIdlePairIsNotCalledWhenItsRelayIsClosed` holds that.

**Cost.** Such a tunnel to a dead host lasts 10 s longer. Calls to it start as early as before.

**Tests.** `TestNebulaResumesAsSoonAsItsPausedRelayDoes` and `TestNebulaStaysOnTheOtherRelayWhenOneIsStopped`, in `e2e`.
`TestPeerIsCalledByAnotherRelayWhenItsOwnShutsDown`, in `internal/sim`.

## After a crash, or an eviction

A Nebula still waited 15 to 20 s after its relayed peer had crashed, or a full table had dropped its entry. Nobody is left who could seal a close.

**Fix.** A frame carries the inner header in clear, and Nebula takes a recv_error for a relayed tunnel from any address. So a relay whose way has ended names the inner tunnel in its recv_error.
It used to name the entry, which Nebula ignores. The relay also ends a restarted host's entries as soon as that host is back.

**Cost.** A frame that comes after its hop has been removed, and so is seconds late, costs its sender a handshake. `listen.send_recv_error` applies.

**Tests.** `TestRelayedNebulaThatOnlySendsResumesAfterItsPeerCrashes` failed before with 1.6.1, 1.9.5 and 1.11.1. So did `TestIdleNebulaResumesAfterAFullRelayTableHasDroppedItsEntry`, in simulation.

## After a Nebula peer's crash

Its handshake does not show a restart, and the sender's frames kept its old hop in use at our relay for the same 15 to 20 s.

**Fix.** A replaced hop that is still sent frames, and has not been heard since, is tested every 250 ms. A recv_error for it then ends the entries that nobody has moved, so that their senders are told.

**Not chosen.** Acting on any recv_error for an entry. 1.9.6 and older send one for each straggler, and anyone on the path can forge one. A hop that answers its test keeps its entries.

**Test.** `TestNebulaBehindOurRelayResumesAfterANebulaPeerCrashes` failed before with 1.6.1, 1.9.5 and 1.11.1.

## If that peer is renewed, or sends no recv_errors

The `vrelays3` and `wrelays3` testers, models, found both (`vrelays3-crash-behind-our-relay-still-strands`, `wrelays3-quiet-nebulas-crash-strands-sender`). The sender lost 11 to 19 s.

**Cause.** A new certificate was taken for a reload, so the ways moved to a host that had lost their tunnels. And only a recv_error counted as an answer.

**Fix.** When only Nebula's certificate is new, its ways move once the old hop has been heard, or after 2 s without an outcome.
Both hops are tested, and the old one's busy ways end after four rounds in which only the new one answers. With a restart of 0.5 s the sender now loses 1.1 and 2 s, with each of the four releases.

**Not chosen.** Moving at once and ending the moved ways later: by reading, the restarted Nebula would keep an entry that leads nowhere, and never ask again.
Nor does silence end an idle way, as loss can look the same, and nobody would be told.

**Cost.** After a real renewal the ways move up to 0.5 s later. Under heavy loss a busy pair can pay for a wrong guess with a handshake.

**Tests.** `TestNebulaBehindOurRelayResumesAfterItsPeerComesBackRenewed` and `TestNebulaBehindOurRelayResumesAfterAPeerThatSendsNoRecvErrorsCrashes` failed before.

**A regression,** found by the `vrelays4` tester, a model (`vrelays4-renewed-161-loses-its-ways`). A 1.6.1 drops its old hop as it answers our call, so one that had reloaded a certificate passed for restarted, and lost 10 s more after a cut of 6 s.
If we began the new hop to a Nebula of 1.9 or older, and no recv_error came first, its ways move at once again: `TestOldestNebulaKeepsItsWaysWhenOurRelayCallsItAgain`.

**Another** (`vrelays4-blip-at-renewal-ends-ways`). Any packet on the new hop counted as an answer, so 1.2 s of a one-way outage at a renewal passed for a restart. That ended the idle ways too, and stranded their Nebula for 12 s.
Only a test reply now counts, and only busy ways end: `TestOneWayOutageAtANebulasRenewalEndsNoWay`.

## When the Nebula is idle, or the relay cannot tell

Six cases were left, each with a wait of 10 to 20 s. The `vrelays4` and `wrelays4` testers, models, found the third and fifth.

| Case | Test, in `e2e` |
|---|---|
| Its relay restarts | `TestIdleNebulaResumesAfterItsRelayRestarts` |
| One of two relays stops | `TestNebulaCallsByTheOtherRelayWhenItsOwnStops` |
| It gives up its hop in an outage | `TestIdleNebulaResumesAfterItGaveUpOurRelay` |
| Our relay calls a 1.6.1 again | `TestOldestNebulaKeepsItsWaysWhenOurRelayCallsItAgain` |
| Its peer returns renewed, after 6 s | `TestNebulaBehindOurRelayResumesAfterItsPeerComesBackRenewedAndLate` |
| Its Laneway peer crashes behind a Nebula relay | `TestNebulaBehindANebulaRelayResumesAfterItsPeerCrashes` |

**Cause.** A Nebula that loses its hop keeps the tunnels inside it, and sends nothing that could be answered. The relay told it only in answer to a frame.

**A wrong guess.** A lost hop looks like a restart, so it seemed that the relay must choose whom to strand: move the ways, or end them. Ending them is right either way, if the pair is told.

**A failed attempt: b5136596.** The relay named the inner tunnel to both ends as an entry ended, if both directions had taken it. That was meant to show that the pair had no other relay, and it does not.
A tester, a model, stopped one of two relays under a pair of 1.11.1, of which only the sender listed relays. They were silent for the remaining 22 s, in 2 runs of 2, and had lost nothing before. The commit was taken out.

**What it had missed.** In 1.11, the end that answers keeps every relay that a copy of message 1 came by, and takes the next when one goes. It may be unable to call.
The end that called keeps only the relay of the first answer, and can call again.

**Fix** (`mesh/relay/stranded.go`). A forwarding entry notes its frames' inner index, and whether that first came after its host's message 1. Only such a caller's tunnel is ended.

| The pair | Who is told |
|---|---|
| Idle for 5 s | Both |
| Busy, and both are Nebulas | The caller. If both called, Nebula would send its queue behind later packets |
| Busy, and a Laneway answered | Nobody, as the Laneway calls |
| Data has gone only to the caller for 1.2 s, within the last 20 s, or the other end sends by another relay and the caller is quiet | Nobody. The caller would not call again |
| The same stream, through this relay from a Nebula of 1.9 or older | Both |

At first such a stream protected its tunnel for only 5 s. That tester's script then showed a stream that was cut off from its relay, and so looked idle there. When the relay stopped, it no longer resumed by the other.

A replaced hop is now tested though it is idle, and its idle ways end if their pair is told. A renewed Nebula's ways wait for the new hop's confirmation.

**Fix for the last case,** which had been called impossible. The [record of closes](../confirmed-closes.md) names the peers, so the next daemon calls those that were relayed. It lists them twice, which 0.2.0 can read.
That call [waits 1.5 s, and takes the place of Nebula's own](paused-pair-behind-our-relay.md).

**Cost.** A relay reads the inner header of each frame to or from a Nebula. A renewed 1.6.1 that it calls again pays a handshake. By reading, a pair that has since gone direct ignores the recv_errors, and logs them as spoofed.
If a caller falls silent within 1.2 s before its relay stops, a stream to it by a second relay ends at once. Nebula's own timers would have ended it within 20 s. So does one that begins after the stop, if the pair was idle (`v-relay-stopping-relay-ends-an-idle-pairs-other-way`, by a tester, a model). That is the price of sparing the caller a wait of 12 s.

**More tests.** `TestStreamToANebulaThatListsNoRelayOutlivesOneOfTwo`, in `e2e`, guards the case that undid the first attempt.
`TestStoppingRelayEndsOnlyATunnelThatItsNebulaWouldKeepInVain` and `TestCrashedHostCallsItsRelayedNebula` are in `internal/sim`.

## When only an old Nebula that answered is sending

**Found by** a tester, a model. Two Nebulas of 1.9.5 listed two relays, and a clean stop of theirs ended a stream to the caller for 17 to 19 s, in 7 runs of 7. With 1.6.1 it was 22 s or more.

**Cause.** Nobody was told, so that the stream could go on by the other relay. The source had been misread. Up to 1.10.3, a later copy of message 1 adds its relay to the tunnel that is being discarded as a duplicate, and not to the one that is kept.

**Fix.** Such a Nebula has no other way, so ending its tunnel costs nothing. Both ends are told, and the stream loses a datagram or none.

**Tests.** `TestOldNebulaThatAnsweredCallsByTheOtherRelayWhenItsOwnStops`, in `e2e`, failed before with 1.6.1 and 1.9.5. The simulated test above has a case for it.

## What is left

1.10 keeps one relay too, but its handshake is that of 1.11, whose stream must be left alone. `TestNebula110ThatAnsweredResumesWhenItsRelayStops` is the expected failure.

If the caller only replies, the pair looks busy both ways, and the one that is told has nothing to send. A download from the end that answered then stalled for over 33 s, with each of 1.6.1, 1.9.5 and 1.11.1.
`TestNebulaWhoseCallerOnlyRepliesResumesWhenItsRelayStops` is the expected failure. Telling both would reorder, and telling only the other would strand a caller that lists no relay.
The relay could stop forwarding, and watch for 0.3 s which end goes on sending. That would lengthen each stop, and was not built.

A relay that *crashes* loses those indexes. A Nebula that makes its new hop before it next sends to its peer still waits: `TestIdleNebulaResumesAfterItsRelayCrashes` is the expected failure.
The relay would have to keep each pair on disk. That was not built.

With recv_errors off, a Nebula that alone was paused for 45 s still waits 13 to 17 s.
By reading, so does an idle Nebula that had answered a Laneway's call, as the relay cannot tell whether that Laneway has moved to another relay. So does one whose peer crashes behind a Nebula relay with no state directory.

A stream to a Nebula that only receives, and lists no relay, still ends within 20 s of the loss of that Nebula's relay. Its test replies have no way, and the sender cannot call.
