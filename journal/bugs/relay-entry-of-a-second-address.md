# A peer's second address could never be called again through a relay

**Found by** the `mixed` tester, a model. Scripts: `mixed-ipv6-call-through-nebula-relay-never-answered`, `mixed-relay-strands-nebulas-ipv6-calls`. Promises N1, C7.

**How it showed.** With IPv4 and IPv6 in each certificate and no fault, a call to the IPv6 address got no answer, for good. Behind a Nebula relay that took an earlier
tunnel, begun by the peer, to have ended 20 s before. Behind a Laneway relay it took the peer to have renewed or restarted.

**Cause.** An entry is named after one address, so a pair can have two. Nebula keeps both for as long as the hop, and we end ours sooner.
- A Nebula relay sends by the entry of the sender's first address that has one. That was the one which we had let lapse, so message 2 came under an unknown index. Only a message 1 revived an entry.
- When a tunnel ends, Nebula marks only the first address's entry to be asked for again. It sent message 1 by the other, which our relay had removed with the far host's old hop.

**Fix.** A message 2 under an unknown index, from a hop with lapsed entries, goes to the dial that it names. The handshake authenticates it. The new tunnel's peer then gets
its earlier addresses' entries back, under their old indexes and without a request, which would shut the relay for a round trip. As a relay we keep a Nebula's entry for a second
address as long as its hop, and a message 1 that finds it leading nowhere is taken as a request.

**Not done.** Reviving a middle entry from its index alone: a message 1 does not name its target, so that would hash every peer's address for each unauthenticated datagram.

**Cost.** Such an entry outlives the far host's tunnel. It counts against the table's bound, and gives way like any idle one.

**Tests.** `TestPeersSecondAddressIsReachedThroughANebulaRelayAfterAnEntryHasLapsed` and `TestNebulaReachesASecondAddressThroughOurRelayAfterItsHostRestarts`, in `e2e`.
