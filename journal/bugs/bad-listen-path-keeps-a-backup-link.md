# One bad path kept a tunnel with Nebula on a backup link

**Found by** `TestALinkComesAndGoes` on an overloaded machine (seed 817781526). A model traced it by reading, and then showed it with no overload. That run itself was not repeated.

**How it showed.** The listen port's path on the better link was dead or lossy, and the tunnel had reached the backup. It stayed there when the link was back, though every other port worked.

**Cause.** The only way back was by the listen port, and a lossy path is held down for five minutes. Overload can bring that about with no fault: a silence opens the search to backups, and the verdict is then loss.

**Fix.** From a costlier link, an attempt by the listen port that fails or is held down is followed by one from the pool, which needs the same clean run of probes.
A link that was left for losing long packets is still held down as a whole, as no probe shows a narrow way back.

**Rejected.** Ending the hold-down, which does nothing for a dead path. Taking the ports in turn, which would slow each ordinary return and add a move to half of them.

**Cost.** One more probe every 2.5 s while data flows by a backup link.

**Test.** `TestNebulaTunnelLeavesABackupLinkThoughTheListenPortsPathIsBad`, with the real Nebula. Both cases failed before.
