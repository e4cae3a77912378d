# Open: a relayed Nebula 1.6.1 loses a round trip when its Laneway relay renews

**Found by** the `vnat` and `vrelay2` testers, both models. b7a7fb0 has it too.

**How it showed.** It lost 2 to 10 packets of 100 a second, and up to 2.2 s if it was paused then.

**Cause.** Not traced, and no fix was tried.

**Test.** `TestOurRelayRenewsWithoutLossToTheOldestNebula` is the expected failure.
