# A restarted Nebula's tunnel began on our link that cannot send

**Found by** the `vlinks4` and `wlinks4` testers, both models.

**How it shows.** The better of two unnumbered links receives but cannot send, and the tunnel has left it. Each restart of the Nebula then loses 1.7 to 1.9 s. A narrow link is taken again too, for about a second.
If the working link is in `lanes.links.backup` and has the best metric, the loss was 0.1 s until [marked links stopped hiding the others](marked-link-hides-unnumbered-ones.md). With unmarked links it was 1.8 s before that too.

**Cause.** The [peer's record](../peer-records.md) knows which link is bad, but ends with the last tunnel, which the Nebula closes as it stops. Handshakes are repeated by every hop, and what comes back does not show which copy arrived. So the new tunnel begins on the best link, and must fail over.

**Fix** (`mesh/last_hops.go`). A hop that a failover chose is remembered for 30 s after the peer's last tunnel ends, and a new tunnel between the same addresses begins on it.
If that hop has died meanwhile, the tunnel fails over as it did before. A Nebula that is away for longer still begins on the best link.

**Test.** `TestARestartedNebulasTunnelKeepsOffOurLinkThatOnlyReceives` (e2e) failed 4 runs of 4 before, and none of 20 after.
