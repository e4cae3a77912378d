# `status` said "No problems" while all of a peer's data was dropped

**Found by** three testers, all models, whose dead tunnels (`upgrade-then-peer-crash-wedges` and others) looked healthy. Promises O27 and O29.

**Cause.** A tunnel counts as heard once a datagram is authentic and fresh, whatever then becomes of it. Drops were counted for the host, not the peer, and no check read them.

**Fix.** Each peer keeps the start, end and reason of a spell in which nothing of its data was delivered. One delivered or forwarded packet ends
it, at the cost of one load for each write. After 2 s of that, `status` reports `peer_dropped` with the reason, until 10 s after the last drop.
A refusal by a firewall rule is meant, and `status PEER` already lists those, so it ends a spell too. A certificate that does not cover an address does count.

At first any run that the guard took ended the spell. A first fragment is taken and only kept, so fragmented traffic hid the problem
(`verify2-fragments-hide-peer-dropped`, by the `verify2` tester, a model). Only a write does.

**Rejected.** Comparing bytes received with bytes written, in the daemon: it needs two samples, and gives no reason.
Making liveness depend on delivery: a downed device would then rebuild tunnels for ever.

**Tests.** `TestAPeerWhoseDataIsAllDroppedIsKnown` in `internal/plane`, and `TestStatusNamesAPeerWhoseDataIsAllDropped` end to end.
