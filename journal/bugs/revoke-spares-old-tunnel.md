# A revocation spared the tunnel of a certificate that had ended

**Found by** the `policy` tester, a model. Script: `policy-revoke-spares-old-tunnel`.

**How it showed.** With `pki.disconnect_invalid: false`, a host whose certificate had ended over 5 minutes before was revoked, and went on opening connections. A forgotten host also answered for its address's next holder.

**Cause.** A policy lists only certificates that are still valid, and that setting keeps the tunnels of the others.

**Fix.** A member ignores the setting, as an exported Nebula already did.

**Cost.** If the authority is down for half of a certificate's life, that host loses its tunnels whatever the setting.

**Tests.** `TestAMemberClosesTheTunnelOfACertificateThatHasEnded`.
