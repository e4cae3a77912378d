# A relay reordered a flow between two Nebulas

**Found by** the `peers` and `record` testers, models. Scripts: `peers-relay-reorders-between-nebulas`, `record-relay-reorders`. Promise B2.

**How it showed.** The relay drew a Nebula sender to another port, on a shorter path. Up to 478 of 8,000 datagrams reached the far Nebula's
client after later ones. A Nebula relay never moves its senders, and delivered them all in order.

**Cause.** Only on a Laneway hop did the relay wait at the gap after a change of path, and drop what was still late. It passed a Nebula hop's
stragglers on with fresh counters, so the far Nebula had no way to refuse them.

**Fix.** A Nebula hop waits at the gap too. The wait starts with any datagram on the new path, since the first is usually the reply to our test,
and the gap would be given up by the time a frame came. A frame that is still late is dropped if it came by another path than its entry's newest.

**Not done.** The tester proposed to drop every late frame. Nebula's own threads send different flows' frames out of turn on one path, so that
would drop good packets with no fault.

**Cost.** After a move off a dead path, a Nebula hop's frames wait up to 100 ms for those that were lost.

**Test.** `TestRelayKeepsANebulasOrderWhenItsHopChangesPath`, in `internal/plane`.
