# Open: a restarted Nebula's new tunnel is put on a stale alias

**Found by** the `wlinks3` tester, a model: `wlinks3-restarted-nebula-gets-stale-alias`. It came with [passing the alias on](nebula-answers-from-a-deaf-address.md), which is kept, as without it every renewal lost packets.

**How it shows.** An idle tunnel has left a Nebula's deaf first address. The Nebula crashes, and returns with that one mended and the second dead. Pings are lost for 1 s, or 1.8 s if it sends no recv_errors.

**Cause.** `firstPath` puts the new tunnel on the old one's path unless that is known to be silent. Nothing is known of an idle path.

**Left to try.** No fix has been attempted. The tester's is to require `old.flowing` there too. By reading, an idle tunnel's renewal would then begin at the deaf address, which is the commoner case. So require it only if the peer began the handshake.

**Test.** `TestARestartedNebulaIsAnsweredWhereItCalledFrom` (e2e) is an expected failure.
