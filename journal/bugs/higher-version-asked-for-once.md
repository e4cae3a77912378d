# One lost handshake left a host on its version 1 certificate for good

**Found by** a tester (a model): `mixed-one-failed-try-keeps-version-1`.

**How it showed.** A host with both certificates met a peer with version 1. An outage of 8 s covered the handshake that moves to version 2, and IPv6 never worked on that tunnel.

**Cause.** The higher version was asked for once, so that a peer which is too old for it is left in peace. The try counted whether or not it reached the peer.

**Fix.** A peer whose own certificate is version 2 is asked at each check, as Nebula does. Any other is asked every 5 minutes. A renewal that is needed anyway still falls back to the version in use.

**Cost.** With `pki.initiating_version: 2`, a Nebula before 1.10 refuses one handshake every 5 minutes.

**Test.** `TestHigherVersionIsAskedForAgainAfterALostHandshake`.
