# A pause behind a Nebula relay lost what was sent during it

**Found by** the `clients3` tester, a model. Script: `clients3-pause-behind-nebula-relay-loses`. Promises N1, C5, C8.

**How it showed.** A peer or its Nebula relay was paused for 1 to 3 s, and all but the first half second of our traffic was lost. A fleet of Nebulas lost nothing.

**Cause.** The call to a silent peer asked again for the way that the data was on. A Nebula relay shuts that way until the far host has answered.

**Fix.** For the first 1.5 s of silence, such a call uses the granted way without asking. Then it asks, and holds the way's frames. They leave once the relay has answered or the peer is heard,
and the last request has had time to be granted.

**A first fix was a regression.** It asked only after 5 s, so a peer that had *crashed* lost 5.6 s of traffic, against 0.6 to 0.85 s before. It now loses 1.85 to 2 s. Nothing but a request tells a crash from a pause.
The `vrelay` tester, a model, found that it also cut a pair for 6 to over 25 s when a Nebula renewed behind a 1.6.1 relay (`vrelay-renewal-behind-old-relay-cuts`). That now loses 1.6 s, against 0.8 s with b7a7fb0.

**Not chosen.** Holding from the first half second: a request that is lost on a dead path would slow the hop's failover, and a short pause of a busy peer would overrun the hold.

**Left,** by reading. A longer pause loses what [overruns the hold](relay-hold-overflows.md), and one of over 5 s can lose all that was held.

**Also seen.** Some seconds after such a crash, another 0.5 to 0.8 s is lost, with b7a7fb0 too. By its log, the relay is then sending on the dead run's tunnel.

**Tests.** `TestPauseBehindANebulaRelayLosesNothing` and `TestPeerThatCrashesBehindANebulaRelayIsFoundInTime`, in `e2e`.
