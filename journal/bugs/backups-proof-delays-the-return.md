# Proving a better backup held up the return to the best link

**Found by** the `core4` tester, a model: `core4-backups-proof-delays-the-return`. Promise H3. It came with [the longer proof](lossy-backup-is-taken-again.md), and was in no release.

**How it showed.** At a round trip of 300 ms, a tunnel with Nebula was on the third of three links. The second mended, and 6 s later the first, which was not used for 39 s. Nothing was lost.

**Cause.** `failBack` makes one attempt at a time, and sent one probe each round trip. A backup needs 111.

**Fix.** On a long path up to five leave together, so the proof takes no more round trips than the first link's. Below 11 ms nothing changes.

**Rejected.** Ending the backup's attempt when the first link answers a probe. A lossy first link would then keep the tunnel off a sound backup.

**Test.** `TestABackupsProofDoesNotHoldUpTheReturnOnALongPath` (package compat). It failed before.
