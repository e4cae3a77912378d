# Release 0.1.0 leaves its relay for a path that works one way

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** a chaos run (K7). It is [mended](../leaving-a-relay.md) between later builds, and [toward Nebula](nebula-drawn-to-a-one-way-path.md).

**How it shows.** The real 0.1.0 could be reached directly, but could not reach us. It had 31 of 150 pings answered.

**Cause.** It takes the source of any authentic packet for its peer's address, so our test for a direct path draws it there. The tunnel falls silent, a new one comes through the relay, and that one's test draws it again.

**Fix.** A relayed peer whose Hello names 0.1.0 is probed first, as Nebula is. An earlier note here held that nothing tells a peer's release, which was wrong.
When the real 0.1.0 called, all 150 pings were answered at delays of 0 to 250 ms a hop, and when we called, at 0 to 150 ms. Before, it was 11 to 30 at 0 to 40 ms. Each case ran once.

**Cost.** Once both ways worked, the pair left its relay after 2.6 to 3.6 s, also with recv_errors off. With those off and us behind a random-port NAT, a tester (a model) measured 57 s, where it had been 1.5. The [blind test](direct-call-strands-a-relayed-nebula.md) applies as well: a run of 70 s lost 25 pings of 3,500.

**Still open.** If we call at 250 ms a hop, no ping is answered in 15 s, with the fix or without. That was not traced. By reading, a caller's first tests leave before the peer's Hello has come.
To probe until then would delay every Laneway pair, and was not tried. Each of our renewals also loses 1.6 s of what the peer sends, in 7 runs of 7, probably for the same reason.

**Tests.** `FirstReleaseStaysOnItsRelayWhileOneDirectionIsDead` (a test that went with [the older builds](../older-builds.md)) showed the bug before. `DistantFirstReleaseIsReachedWhileOneDirectionIsDead` (a test that went with [the older builds](../older-builds.md)) is an expected failure.
