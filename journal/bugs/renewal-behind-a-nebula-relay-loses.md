# Partly open: a renewal behind a Nebula relay lost more than Nebula ends do

> **Open: packets are reordered or lost.** A renewal behind a Nebula relay loses packets.

**Found by** the `peers` and `record` testers, models, who each saw it once, and then by a run of real releases in each of a relay's three places. Promise C4.

**How it showed.** At 30 ms a hop and 500 datagrams a second, each renewal of the relay or of a Laneway end lost 40 to 150 datagrams, and stalled for up to 0.8 s.

**Cause.** Asking for the way on the new hop shuts it at the relay until the far host has answered, and we went on sending. The pair's own tunnel is renewed at the same
moment, so its handshake and its first datagrams were lost there too. The close that keeps 1.9.5 from panicking was also sent to later releases, and cut the way back.

**Fix.** The old entry holds its frames from the request to the grant, and then hands them, and all later ones, to the new entry. A dial does not repeat that request meanwhile.
Releases from 1.10 are told apart by their handshake.

**A second bug behind it.** One run in six then dropped the 32 held frames as `late` at the far end. They had come on its old hop and the next ones on its new, which is another
socket. A relayed tunnel now waits 10 ms at a gap when its hop changes.

**A regression.** The `verify3` tester, a model, renewed a relay and its hosts together (`verify3-crossed-renewal-drops-held-frames`). Their handshakes crossed, so a hop was replaced
twice. The way was asked for on the second hop and never on the third, as only the hop just replaced was looked at, and the held frames expired: holes of 1 s, or 4.6 s behind 1.9.5.
Every older hop's entries now move. `TestWayIsAskedForOnAHopThatIsReplacedTwice`, in `internal/sim`, shows it.

**Two more from that tester.** The relay's own request can cross ours, and was taken for the grant while ours still had the way shut. A drain's test was lost there, and 1 s of data with it
(`verify3-renewal-discards-drained-data`). The hand-off now waits for the response, or for when ours would be repeated, as Nebula may then send none: `TestNebulaRelaysOwnRequestIsNotTakenForTheGrant`.
Crossed hops still lost that second, so a tunnel whose entry has handed off moves with no drain: its data is on the new way already. Only the scripts show that.
By reading, an entry went on handing its frames to a successor that had been removed: `TestEntryTakesItsFramesBackWhenItsSuccessorIsRemoved`.

**A regression at long round trips.** The `clients3` tester, a model, put 70 ms in each hop (`clients3-repeat-shuts-far-nebula-relay`), and each renewal of the relay lost 0.4 s. A hop that we had answered was not yet timed,
so the request was repeated after 250 ms, and shut the way just as the first grant released the held frames. The wait now goes by the longest of all the hops' round trips, and the pair's own.
The pair's alone was tried first, and mended only the end that had called. `TestFarNebulaRelayIsGivenTimeToGrant` shows it.

**Two regressions where both ends ask,** found by the `record3` tester, a model. Nebula then answers only one, and the other held its frames until its timer. At 58 Mbit/s that overran the hold,
and lost 670 datagrams at each renewal of the relay (`record3-relay-renewal-overflows-hold`). It now sends a test by the new entry, and takes the far host's reply for the grant. The script loses none:
`TestHoldEndsOnceTheWayIsOpenThoughNebulaSendsNoGrant`. An upgrade in that wait took the entry for granted, but left the tunnel on the old hop, for a stall of 1.5 s (`record3-upgrade-during-relay-move`).
The successor now finishes the move: `TestUpgradeFinishesTheMoveOfARelayEntry`. That alone still lost the 0.2 s of frames that were held. They are now handed over, with the wait for the grant, and the script loses none.

**Found later.** The hold [overflowed](relay-hold-overflows.md), its frames [left in one burst](held-frames-swamp-a-nebula-relay.md), and a request shut the way [to a second address](renewal-toward-a-second-address.md).

| Lost toward the far host, and back | Relay renews | Laneway end renews |
|---|---|---|
| 1.11.1 relay, before | 74, 36 | 80, 35 |
| 1.11.1 relay, after | 0, 0 | 0, 0 |
| 1.9.5 relay, before | 77, 42 | 81, 46 |
| 1.9.5 relay, after | 0, 35 | 0, 34 |
| Three of 1.11.1 | 0, 0 | 13, 0 |
| Three of 1.9.5 | 0, 0 | 66, 0 |

These are single runs, with a Nebula of the relay's release as the far host. "Before" already has the close.

**Cost.** Up to 64 MiB for the entries that move.

**Left.** 1.6.1 drops its old tunnel as soon as a new one is made, so a round trip or two are lost whenever a Laneway neighbour renews, and 2 to 6 s if both ends behind a 1.6.1 relay do so at once. Among 1.6.1s no tunnel is ever renewed.

Behind a 1.9.5 relay the far host loses about 60 datagrams, as the old hop is closed first. These cures were worked out from its source, and not built.

| Cure | Why not |
|---|---|
| Have a Laneway far end ask for the way. The relay then makes the new entry in a state that it cannot panic on, and forwards by the old one meanwhile | It needs a new message, helps no Nebula far end, and would delay the request to a 1.6.1 relay, which has dropped the old hop |
| Ask for the way from the far host to us, as [the repair of a crossing](calls-cross-at-a-1-6-relay.md) does | Each renewal would rest on the relay not checking who asks. The unused entry that it leaves is in the state that panics |
| Ask without the close if our address is the higher, as the relay then goes back to the old hop and moves nothing | It does move them if it has just reloaded its own certificate, which we cannot see, and then panics |

**A failed attempt: leaving the move to a 1.9.5 relay that has itself renewed.** It moves its busy entries at its next check, and forwards by the old ones until then. So we neither closed nor asked, for as long as the old hop answered tests and that check was due.
A far host of 1.11.1 had lost 62 to 64 datagrams in each of 4 runs. With the relay checking every 2 s, it then lost none in 46 runs of 48, and 32 in one. **In the last, the relay panicked.**
The far Nebula, left with no entry on its own new hop, had asked for one at its check. The relay's check of that host's old hop fell into the same round trip, as the same handshake starts both timers.
Our early request usually makes that entry first, and so spares the relay what a fleet of Nebulas would do to it. The change was not kept.

**Tests.** `TestRenewalBehindANebulaRelayHoldsWhatTheRelayWouldDrop`, in `e2e`, and `TestRelayedTunnelWaitsForTheFramesOfItsOldHop`, in `internal/plane`.
`TestNebulaRelayAndItsHostsRenewTogetherWithoutLoss` renews all three at once. Its loss depends on how the handshakes cross, and is an expected failure.
