# After an upgrade, narrowing the firewall cut an allowed connection

**Found by** the `ops2` tester, a model: `ops2-upgraded-connection-is-cut`. It came with [the fix for demoted peers](demoted-peer-keeps-flows.md), and no release has it.

**How it showed.** Our own connection outlived a swap from Nebula to b7a7fb0, and its server spoke first. After an upgrade and a narrower `inbound`, it carried nothing, though `outbound` allowed it.

**Cause.** The handover marked the openers that were guesses. An earlier release marks none, so all of its guesses counted as sure.

**Fix.** It marks those that are sure. Going by the lower port was rejected, as NFS clients call from ports under 1024.

**Cost.** A demoted peer keeps a TCP connection that began under an earlier release, as it would have there, unless a listener on this host accepted it.

**Test.** `TestAnEarlierReleasesOpenerIsOnlyAGuess`, in `internal/firewall`.
