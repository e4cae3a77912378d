# Open, in Nebula: two relayed Nebulas whose handshakes cross can lose their tunnel

**Found by** a failure of `TestIdleRelayedPairOutlivesTheRelaysNewTunnels`, after which `punchy.respond` was turned off for its Nebulas. See [the audit](../test-audit.md#weaker-and-left-so).

**Cause**, by that change's account. With `punchy.respond` both ends call. If the handshakes cross, each may drop the other's tunnel 21 s later, behind a Nebula relay too.

**Why it is open,** by reading 1.11.1. Each end drops an idle spare in silence, and sends no recv_error through a relay. Both entries still stand, so a relay cannot tell that data for a dropped tunnel from a one-way stream.
It could keep handshakes from crossing, by dropping a message 1 while the opposite one is unanswered. A host that cannot answer would then be unable to call, so that was not built.

**Test.** `TestIdleNebulasThatCallBackOutliveTheRelaysNewTunnels` has the setting on again. A first answer after more than 3 s is an expected failure, and none in a minute is a failure.
