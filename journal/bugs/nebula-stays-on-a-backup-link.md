# A tunnel with Nebula stayed on a backup link for good

**Found by** a tester (a model): `ops-nebula-stays-on-backup-link`, also with `--renew` and `--mark`.

**How it showed.** The peer had one address on each of our two links. After an upgrade or a renewal on the backup, or a reload that marked the link in use as one, the tunnel never took the better link.

**Cause.** The only memory of the better pair of addresses was the monitor's own, which starts from wherever a new or inherited tunnel is. A better route was looked for only to the *same* address, or from a VPN.

**Fix.** The search for a better address, which left VPNs, also leaves any link that ranks lower than the best one to another of the peer's addresses. It probes first, and runs only while data flows.
It leaves alone an address that the monitor is returning to, or it would undo the hold-down of a lossy link every 3 s.

**Not built.** Handing the monitor's memory over would mend only the upgrade.

**Cost.** One probe every 3.2 s to each better address, while a tunnel in use is on a worse link.

**Test.** `TestNebulaTunnelLeavesABackupLinkThatItBeganOn`, with the real Nebula.
