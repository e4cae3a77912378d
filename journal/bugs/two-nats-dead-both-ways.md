# Two hosts behind NATs never left a path that was dead both ways

**Found by** a model's reading, while [light traffic into a NAT](light-traffic-into-a-nat.md) was mended. Promises B4, C6.

**How it showed.** In the simulation, with no relay, nothing passed for as long as one path of eight was dead.

**Cause.** A new path needs each host to send to a port of the other's. A lighthouse names only one, and a Punch, which names more, could not arrive.

**Fix.** A Hello names the first 16 ports of its sender's searches. A host whose search is overdue and unanswered probes them, if it knows that the peer is searching too.

**Cost.** A Hello is up to 33 bytes longer, which earlier releases ignore. Such a search takes 16 more of a NAT's sessions. A peer that is only paused draws none of them.

**Rejected,** by reading: treating the named ports as paths that the peer has opened. They would take three quarters of each round, also where a NAT or an ACL makes them useless.

**Test.** `TestTwoNATsLeaveAPathThatIsDeadBothWays` failed on every seed, and now passes 100. Real daemons stalled for 0.85 s in two runs, and for 10.4 s in one before the fix.
