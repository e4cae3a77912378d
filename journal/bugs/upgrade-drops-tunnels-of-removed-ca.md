# An upgrade dropped the tunnels of a removed CA, and told no untrusted peer

**Found by** a tester, which is a model: `upgrade-drops-tunnels-of-removed-ca`.

**How it showed.** With `pki.disconnect_invalid: false` a tunnel outlived a reload that removed its CA, but not an upgrade: 0 of 20 pings, and no log line. A peer that
was blocklisted at an upgrade went the same way, with no close.

**Cause.** The successor verified each certificate as a handshake does, and left out what failed, whatever the setting.

**Fix.** `Readmit` makes a peer of a certificate that the predecessor verified, even if its CA is gone or it is blocklisted. The check that a reload makes then decides, sends the close and logs it.
It keeps a P-256 signature's twin fingerprint itself, since Nebula's package fills that in only when a check passes.

**What the simple fix would have broken.** The data path starts beside `Resume`, so a blocklisted peer that was merely installed would pass packets for a moment. If any certificate fails, `Resume` comes first.

**Cost.** The pause of such an upgrade includes `Resume`.

**Tests.** Three stories of `TestAnUpgradeIsAReloadAndAPause` in `internal/sim`, and `TestReadmittedPeerIsJudgedByRecheck`.
