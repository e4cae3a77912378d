# Partly open: a pause behind a Nebula relay lost what was sent during it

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

**Left.** By reading, a longer pause loses what [overruns the hold](relay-hold-overflows.md). One of 7 s outlasts the hold, and lost 5.1 to 5.6 s: b7a7fb0 lost 6.5 s, and the first fix 1.4 s.
What the paused peer sent itself lost 0 to 2.8 s, and once all 7 s, against 1.5 s with b7a7fb0. A pause of the relay for 3.5 s lost 1 s of two Laneways' traffic, against 3 s. Neither was traced.

**Also seen.** Some seconds after such a crash, another 0.5 to 0.8 s is lost, with b7a7fb0 too. By its log, the relay is then sending on the dead run's tunnel.

**Tests.** `TestPauseBehindANebulaRelayLosesNothing`, `TestPeerThatCrashesBehindANebulaRelayIsFoundInTime` and `TestPairBehindANebulaRelayResumesAfterOneEndIsCutOff`, in `e2e`.
`TestLongPauseBehindANebulaRelayLosesNothing` is an expected failure.

**A regression of the hold.** The `vfinal` tester, a model, saw up to 51 held datagrams arrive out of order where the peer had two relays, in 7 runs of 15 (`vfinal-held-frames-come-late`). The hold's length followed the newest
tunnel's round trip, and that tunnel's handshake had waited out the pause. It is now fixed as the hold begins, which gave none in 26. The test is `TestHoldEndsSoonAfterARelayedNebulasPause`.

**A paused 1.6.1** lost all that was sent after 0.7 s, as with b7a7fb0. The `wrelays3` tester, a model, traced it (`wrelays3-short-pause-of-161-loses`): it ends the old tunnel as it reads our call, with our later data still in its socket.
A Nebula that may be 1.9 or older is now not called by the way in use for those first 1.5 s. The script then lost nothing in pauses of 1.3 and 2.5 s. By reading, one that has lost its tunnel but kept its way is found that much later.
The test is `TestShortPauseOfTheOldestNebulaBehindANebulaRelayLosesNothing`.

Behind a 1.6.1 relay it still loses all that is sent after 1.5 s, as the `clients4` tester, a model, found (`clients4-short-pause-behind-161-relay-loses`). By reading, that relay grants a way that it has without asking the far host, so our call goes after all.
An attempt kept the call off that way for 5 s where both may be that old. The script then lost nothing in three fleets, against 0.65 to 1 s.
But a 1.6.1 that had crashed lost 4.85 to 5.2 s in three fleets, against 1.9 to 1.95 s, as only the call brings it back. So it was not kept.
`TestPauseOfTheOldestNebulaBehindARelayAsOldLosesNothing` is the expected failure.
