# A lighthouse listed a dead host as well

> **Open: status misleads.** Status can miss a dead host that was idle and sent no update.

**Found by** a model that tried the product as a new user. Three minutes after a host lost power, its lighthouse showed a round trip of 0.03 ms, `silent: false` and "No problems".

**Cause.** A tunnel is tested when something that we sent brings nothing back. A lighthouse only answers, so it never sent anything. The entry stayed until someone asked for that host, or its certificate ended.

**Fix** (`mesh/absence.go`). A lighthouse sends a test request at each check to a host that has sent updates and has been silent for 20 s. Two unanswered ones make it `peer_silent`, about 35 s after its last packet.
Its tunnel ends after `tunnels.inactivity_timeout`. `status` has a HEARD column for every peer. A host with the default interval is never polled while it lives.

| Not chosen | Why |
|---|---|
| Calling a host silent after a fixed time, with no packet | The lighthouse does not know its `lighthouse.interval`, which may be an hour |
| Learning that interval from the gaps | Updates also follow reloads, new addresses and failovers, so the gaps mislead. A test measures |
| The ordinary liveness test, which is one line | It ends the tunnel after 10 s and calls the host. One that reports rarely and was cut off for 15 s could not be found until its next update. A dead host would also leave the list before anyone saw it |

**A wrong guess.** The first test upgraded the lighthouse after the host had died, and expected it to stay listed. A successor tests its Laneway tunnels, so the dead one was gone in 16 s, which is right too.

**What is left,** as a tester that is a model found. A host is polled only once it has sent an update on its present tunnel. A Nebula 1.6.1 with an interval of 300 s had its tunnel closed and made again, and was then killed.
After 45 s it was not marked silent, though HEARD gave its age. Two Laneways and a 1.11.1 were.

**Narrowed.** A lighthouse now polls any peer after 20 s of silence, for the first 3 minutes after its tunnel is made or carries data. It polled once at the end of those anyway.
To go on would defeat the `tunnels.drop_inactive` of a peer that does not use this lighthouse. So a host that has sent no update, and dies after a longer idleness, still looks well for up to 11 minutes.
To remember by host that it reports was not built: the hint that could hold that lasts only a minute, and neither a restart nor a host with no interval would gain.

**Tests.** `TestALighthouseShowsADeadHostAsSilentAndThenForgetsIt` and `TestALighthouseKeepsAHostThatReportsRarelyThroughAnOutage`.
`TestALighthouseShowsADeadHostAsSilentThoughItSentNoUpdate` holds the narrowing, and `TestALighthouseShowsALongIdleDeadHostAsSilentThoughItSentNoUpdate` is an expected failure, for what is left.
