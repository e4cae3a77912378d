# Open: a restarted Nebula's tunnel begins on our link that cannot send

**Found by** the `vlinks4` and `wlinks4` testers, both models.

**How it shows.** The better of two unnumbered links receives but cannot send, and the tunnel has left it. Each restart of the Nebula then loses 1.7 to 1.9 s. A narrow link is taken again too, for about a second.
If the working link is in `lanes.links.backup` and has the best metric, the loss was 0.1 s until [marked links stopped hiding the others](marked-link-hides-unnumbered-ones.md). With unmarked links it was 1.8 s before that too.

**Cause.** The [peer's record](../peer-records.md) knows which link is bad, but ends with the last tunnel, which the Nebula closes as it stops. Handshakes are repeated by every hop, and what comes back does not show which copy arrived. So the new tunnel begins on the best link, and must fail over.

**Left to try.** No fix has been attempted. The hop that worked could be remembered for a few seconds after a close, though [a stale path loses data too](restarted-nebula-gets-a-stale-alias.md).

**Test.** `TestARestartedNebulasTunnelKeepsOffOurLinkThatOnlyReceives` (e2e) is an expected failure.
