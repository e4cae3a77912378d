# A pause behind a Nebula relay lost what was sent during it

**Found by** the `clients3` tester, a model. Script: `clients3-pause-behind-nebula-relay-loses`. Promises N1, C5, C8.

**How it showed.** A peer or its Nebula relay was paused for 1 to 3 s, and all but the first half second of our traffic was lost. A fleet of Nebulas lost nothing.

**Cause.** The call to a silent peer asked again for the way that the data was on. A Nebula relay shuts that way until the far host has answered.

**Fix.** For the first 1.5 s of silence, such a call uses the granted way without asking. Then it asks until the relay answers, and holds the way's frames.
They leave once the last request has had time to be granted.

**A first fix was a regression.** It asked only after 5 s, so a peer that had *crashed* lost 5.6 s of traffic, against 0.6 to 0.85 s before. It now loses 1.85 to 2 s. Nothing but a request tells a crash from a pause.
The `vrelay` tester, a model, found that it also cut a pair for 6 to over 25 s when a Nebula renewed behind a 1.6.1 relay (`vrelay-renewal-behind-old-relay-cuts`). That now loses 1.6 s, against 0.8 s with b7a7fb0.

**A second fix left a way shut.** It took the peer's packets, or the relay's own request, for the answer. After one end was cut off for 2.5 s, the other's request had been lost beyond the relay,
and nothing passed that way for the 14 s that were watched. Only a response now counts.

**Not chosen.** Holding from the first half second: a request that is lost on a dead path would slow the hop's failover, and a short pause of a busy peer would overrun the hold.

**A pause of 7 s still lost over 5 s,** where Nebulas lose nothing. The hold ended after 5 s, with the way still shut, and the calls that followed asked for it with no hold at all.
Each repeated request now holds the data at [the gate](../gate.md), until the relay has answered or the tunnel has ended. These are single runs of real daemons, at 100 datagrams a second:

| Relay | Paused | Lost before | After |
|---|---|---|---|
| 1.11.1 | A Laneway peer, 7.5 s | 568 | 0 |
| 1.11.1 | A Laneway peer, 15 s | 1,319 | 0 |
| 1.11.1 | A 1.11.1 peer, 7.5 s | 601 | 0 |
| 1.9.5 | A 1.9.5 peer, 7.5 s | 605 | 0 |
| 1.6.1 | A 1.6.1 peer, 7.5 s | 592 | 0 |
| 1.11.1 | The relay, 7.5 s | 572 | 0 |

**Left.** By reading, a pause of about 20 s ends the tunnel, and what waits is lost if the next handshake fails too.

**Also seen.** Some seconds after such a crash, another 0.5 to 0.8 s is lost, with b7a7fb0 too. By its log, the relay is then sending on the dead run's tunnel.

**Tests.** `TestPauseBehindANebulaRelayLosesNothing`, `TestPeerThatCrashesBehindANebulaRelayIsFoundInTime` and `TestPairBehindANebulaRelayResumesAfterOneEndIsCutOff`, in `e2e`.
`TestLongPauseBehindANebulaRelayLosesNothing` has the pause of 7.5 s.

**A regression of the hold.** The `vfinal` tester, a model, saw up to 51 held datagrams arrive out of order where the peer had two relays, in 7 runs of 15 (`vfinal-held-frames-come-late`). The hold's length followed the newest
tunnel's round trip, and that tunnel's handshake had waited out the pause. It is now fixed as the hold begins, which gave none in 26. The test is `TestHoldEndsSoonAfterARelayedNebulasPause`.

**A paused 1.6.1** lost all that was sent after 0.7 s, as with b7a7fb0. The `wrelays3` tester, a model, traced it (`wrelays3-short-pause-of-161-loses`): it ends the old tunnel as it reads our call, with our later data still in its socket.
A Nebula that may be 1.9 or older is now not called by the way in use for those first 1.5 s. The script then lost nothing in pauses of 1.3 and 2.5 s. By reading, one that has lost its tunnel but kept its way is found that much later.
The test is `TestShortPauseOfTheOldestNebulaBehindANebulaRelayLosesNothing`.

Behind a 1.6.1 relay it still lost all that was sent after 1.5 s, as the `clients4` tester, a model, found (`clients4-short-pause-behind-161-relay-loses`). By reading, that relay grants a way that it has without asking the far host, so our call goes after all.
An attempt kept the call off that way for 5 s where both may be that old. The script then lost nothing in three fleets, against 0.65 to 1 s.
But a 1.6.1 that had crashed lost 4.85 to 5.2 s in three fleets, against 1.9 to 1.95 s, as only the call brings it back. So it was not kept.
Data now waits at the gate behind such a call, for up to 8 s. A limit of 2.5 s, chosen for faults of the way back alone, lost 649 in a pause of 7.5 s.
The test is `TestPauseOfTheOldestNebulaBehindARelayAsOldLosesNothing`.
