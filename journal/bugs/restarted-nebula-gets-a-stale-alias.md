# Open: a restarted Nebula's new tunnel is put on a stale alias

> **Open: flows take over 3 s to resume.** A Nebula that restarts with an address dead loses 2 s.

**Found by** the `wlinks3` tester, a model: `wlinks3-restarted-nebula-gets-stale-alias`. It came with [passing the alias on](nebula-answers-from-a-deaf-address.md), which is kept, as without it every renewal lost packets.

**How it shows.** An idle tunnel has left a Nebula's deaf first address. The Nebula crashes, and returns with that one mended and the second dead. Pings are lost for 1 s, or 1.8 s if it sends no recv_errors.

**Cause.** `firstPath` puts the new tunnel on the old one's path unless that is known to be silent. Nothing is known of an idle path.

**Failed attempts.**
- Asking whether the old tunnel carried data. That passed once, and then lost 1.8 s again: most likely the answer to the first ping leaves on the old tunnel before the new one is confirmed.
- Asking whether the old path was proved in the last second. The script passed, but the test failed 12 runs of 18.
- Leaving every tunnel that the peer began at the address that it called from. That mends it, but a handshake also passes a narrow or lossy path.
  The `vlinks4` tester, a model, showed that a Nebula's renewal then lost up to 2.5 s there (`vlinks4-idle-nebulas-renewal-returns-to-bad-address`). That takes one fault where this bug takes three, so it was undone.

**Tests.** `TestARestartedNebulaIsAnsweredWhereItCalledFrom` (e2e) is an expected failure. `TestANebulasRenewalKeepsOffItsLinkThatOnlySends` fails with the last attempt.
