# Open, in Nebula: two relayed Nebulas whose handshakes cross can lose their tunnel

**Found by** a failure of `TestIdleRelayedPairOutlivesTheRelaysNewTunnels`, after which `punchy.respond` was turned off for its Nebulas. See [the audit](../test-audit.md#weaker-and-left-so).

**Cause**, by 1.11.1's debug log. With `punchy.respond` both ends call. If the handshakes cross, each sends on the tunnel that it began. At its check the lower address takes up any spare on which it has heard something.
It has heard both, so it changes twice, and ends where it began. If the pair is then idle, each drops the other's tunnel about 21 s after the call, and sends no recv_error through a relay.
The relay's renewal plays no part, and it happens behind a Nebula relay too.

**Tried.** The relay dropped a Nebula's message 1 for up to a second while the opposite one was unanswered. The bug then showed in 0 runs of 4, against 4 of 4.
But a 1.6.1 with the higher address ignores a call while its own is pending. Two that called each other at once lost a second of traffic in 3 runs of 4, and none without it. So it was not kept.

**Why nothing later helps.** Both entries still stand, so a relay cannot tell data for a dropped tunnel from a one-way stream.

**Tests.** `TestRelayedNebulasWhoseCallsCrossKeepATunnel` makes the calls cross, and is an expected failure. So is `TestIdleNebulasThatCallBackOutliveTheRelaysNewTunnels`, in which they seldom do. There, no answer in a minute is a failure.
