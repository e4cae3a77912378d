# Open, in Nebula: two relayed Nebulas whose handshakes cross can lose their tunnel

**Found by** a failure of `TestIdleRelayedPairOutlivesTheRelaysNewTunnels`, after which `punchy.respond` was turned off for its Nebulas. See [the audit](../test-audit.md#weaker-and-left-so).

**Cause**, by that change's account. With `punchy.respond` both ends call. If the handshakes cross, each may drop the other's tunnel 21 s later, behind a Nebula relay too. Both ends are Nebula, so nothing was tried.

**Test.** `TestIdleNebulasThatCallBackOutliveTheRelaysNewTunnels` has the setting on again. A first answer after more than 3 s is an expected failure, and none in a minute is a failure.
