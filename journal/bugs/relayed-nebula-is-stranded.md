# Partly open: a relayed Nebula was left on a tunnel that we had ended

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

## What is left

Behind a *Nebula* relay the wait remains, as among Nebulas, and no fix of ours is possible. That relay says nothing, and the restarted host has no keys, and cannot tell from a frame who sent it.
`TestNebulaBehindANebulaRelayResumesAfterItsPeerCrashes` is the expected failure.

So it does for a Nebula that was idle when its relay stopped: `TestIdleNebulaResumesAfterItsRelayRestarts`. The relay's close takes its entry and leaves its tunnel, so it sends nothing that could be answered.
A stopping relay could name each inner tunnel in a recv_error, if it kept every entry's last inner index. That was not built: it would also end tunnels that have a second relay, and lose their packets in flight.

A peer that comes back renewed *and* sends no recv_errors still strands a Nebula that is idle meanwhile, by reading: its ways move as they did before.

A 1.6.1 that has *not* been renewed loses those 10 s, since no way moves then. That case of the test is an expected failure.
Moving them was not tried: we cannot tell 1.6.1 from 1.9.5, which [can panic](nebula-relay-panics.md) if its relayed tunnel ends meanwhile, as it may after a cut.

A Nebula that gives up its hop in an outage, after about 18 s, keeps its idle relayed tunnels too, and then loses 12 to 18 s on each. It does so behind a 1.11.1 relay as well.
The `vrelays4` and `wrelays4` testers, models, showed it (`wrelays4-renewed-nebula-that-gave-up-its-hop`). `TestIdleNebulaResumesAfterItGaveUpOurRelay` is the expected failure.
To the relay that looks just like a restart, so it must choose. Moving the ways cures this case and strands the senders to a restarted host. **That is a cost of the fix above:** a Nebula that was renewed in an outage of 18 to 20 s had lost nothing.

A Nebula that returns renewed after 6 s or more, or at a round trip of 300 ms, still strands its sender for about 20 s (`wrelays4-slow-renewed-restart`). The relay has begun the new hop itself by then,
so its 2 s have run out, or the unconfirmed hop passes for proof. The tester tried waiting for confirmation and counting from it. That cured 8 runs of 8 with 1.10.3 and 1.11.1, but cannot help 1.9 or older,
and by reading it widens the cost just described, so it was not kept. `TestNebulaBehindOurRelayResumesAfterItsPeerComesBackRenewedAndLate` is the expected failure.

**Tried, and undone: b5136596.** A relay named the inner tunnel in a `recv_error` as its entry ended, and a restarted daemon called the relayed Nebulas that it had lost. That cured five expected failures.
But a tester, a model, stopped one of two relays under a pair of 1.11.1, of which only the sender listed relays. They were silent for the remaining 22 s, in 2 runs of 2, and had lost nothing before.
By reading, the notice ends a tunnel that still has another relay. The call after a crash may be sound by itself.
