# A host with one link rebuilt its tunnel to a paused Nebula

No release has it. It came with the fix for [a link that only sends](link-that-only-sends.md).

**Found by** the `vhost2` tester, a model: `vhost2-paused-nebula-is-rebuilt`. Promise C8.

**How it showed.** A Nebula had an IPv6 address that a firewall closed. Each pause of 3 s cost it a new tunnel, though no data.

**Cause.** A handshake was repeated on the old path if it had left from another of our addresses, which an address of the other family always is.

**Fix.** The links that own the two addresses are compared. So one family that only sends, on a link whose other works, is treated as b7a7fb0 treats it.

**Test.** `TestOneLinkOfTwoFamiliesKeepsItsTunnelToAPausedNebula`. Its first draft passed without the fix, as the lab's daemons listen only on IPv4 by default.
