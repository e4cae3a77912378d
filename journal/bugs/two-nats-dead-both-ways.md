# Two hosts behind NATs never left a path that was dead both ways

**Found by** a model's reading, while [light traffic into a NAT](light-traffic-into-a-nat.md) was mended. Promises B4, C6.

**How it showed.** In the simulation, with no relay, nothing passed for as long as one path of eight was dead.

**Cause.** A new path needs each host to send to a port of the other's. A lighthouse names only one, and a Punch, which names more, could not arrive.

**Fix.** A Hello names the first 16 ports of its sender's searches. A host whose search is overdue and unanswered probes them, if it knows that the peer is searching too.

**Cost.** A Hello is up to 33 bytes longer, which earlier releases ignore. Such a search takes 16 more of a NAT's sessions.

**With no lighthouse** neither host knew of the other's search, so nothing passed (`vpaths-two-nats-need-a-lighthouse`, by a tester that is a model).
Four of the ports are now probed with no such sign, from the fifth round on, if the peer has reported a private address and is reached at one that it does not offer.
A first try asked for no private address. `TestPausedHubIsLeftInPeace` failed on it.
A second probed them in one round only, which a cut of 2 s outlasts (`TestTwoNATsLeaveAPathThatDiesDuringAnOutage`).
`TestTwoNATsLeaveADeadPathWithNoLighthouse` failed on every seed, and passes 50.

**Rejected,** by reading: treating the named ports as paths that the peer has opened. They would take three quarters of each round, also where a NAT or an ACL makes them useless.

**Test.** `TestTwoNATsLeaveAPathThatIsDeadBothWays` failed on every seed, and now passes 100. Real daemons stalled for 0.85 s in two runs, and for 10.4 s in one before the fix.

**A regression: a paused hub got twice the probes.** `TestPausedHubKeepsItsTunnels` failed in about one run of six, with up to 118 probes from each peer where 52 is usual.
The first guesses were repeated Hellos with new ports, and a young clock on which "never" looks recent. A trace showed neither: the hub had searched for a few slow peers some 4 s before its pause, and that still counted as a sign that it was searching.
Such a sign now ends once anything of ours is known to have reached the peer. `TestPausedHubIsLeftInPeace/3s_after_a_search` counted 119 datagrams from each peer without that, and counts 57.

**Another: a paused hub behind a NAT got more probes than promised.** The four ports came on top of each round, so a pause of 3 s drew 67 probes and tests from each peer, where 56 are promised.
They now take up to half of the round's own places. So the wide rounds try 7 fewer of our own ports toward such a peer.
`TestPausedHubBehindANATIsSentNoMoreProbes` failed on every seed before. It and the three tests of two NATs pass 100 seeds. A first version of it opened lanes, and missed the bug.

**A regression of that: two NATs were slower after a cut of 4 s.** The `vchaos3` tester, a model, found it (`vchaos3-two-nats-after-a-blip`): 7 pairs of 60 took over 3 s.
A late round has two places, so it tried one such port, and only every fourth. From 3 s into a search all four come on top of the round again, and 0 pairs of 20 took so long.
`TestLateRoundsTryEverySearchPortOfANAT` counted 4 ports of 16 before.
