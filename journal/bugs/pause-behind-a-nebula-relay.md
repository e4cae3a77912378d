# A pause behind a Nebula relay lost what was sent during it

**Found by** the `clients3` tester, a model. Script: `clients3-pause-behind-nebula-relay-loses`. Promises N1, C5, C8.

**How it showed.** A peer or its Nebula relay was paused for 1 to 3 s, and all but the first half second of our traffic was lost. A fleet of Nebulas lost nothing.

**Cause.** The call to a silent peer asked again for the way that the data was on. A Nebula relay shuts that way until the far host has answered.

**Fix.** Such a call uses a granted way that a tunnel is on, without asking. It asks once the tunnel is taken for lost, after 5 s.

**Not chosen.** Holding the frames until the grant: a request that is lost on a dead path would then add a second to the hop's failover.

**Cost.** By reading, a peer that has *crashed* behind a Nebula relay is found after 5 s, where it took about one. Nebulas take 15 to 20.

**Test.** `TestPauseBehindANebulaRelayLosesNothing`, in `e2e`.
