# Open: release 0.1.0 leaves its relay for a path that works one way

**Found by** a chaos run (K7). It is [mended](../leaving-a-relay.md) between later builds, and [toward Nebula](nebula-drawn-to-a-one-way-path.md).

**How it shows.** The real 0.1.0 could be reached directly, but could not reach us. It had 31 of 150 pings answered.

**Cause.** It takes the source of any authentic packet for its peer's address, so our test for a direct path draws it there. The tunnel falls silent, a new one comes through the relay, and that one's test draws it again.

**Why it is open.** No fix was built. The probe that protects Nebula would have to come before the test to every Laneway peer, as the code that looks for a direct path does not know a peer's release.
Every Laneway pair would then leave its relay a round trip later, or a minute later with recv_errors off. Upgrading the peer cures it.

**Test.** `TestFirstReleaseStaysOnItsRelayWhileOneDirectionIsDead`, an expected failure.
