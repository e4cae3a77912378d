# Open: a peer keeps sending by a lossy link if the backup is narrower

> **Open: flows take over 3 s to resume.** One direction can stay on a lossy link if the backup is narrower than `tun.mtu`. Take the lossy one down.

**Found by** a tester, a model: `v-last-lossy-link-kept-by-the-peer`. 0.2.0 has it too.

**How it shows.** One of two Laneways has a backup of MTU 1400, and its first link loses 30%. That host moves. Its peer's datagrams, of any size, lose 30% for as long as the fault lasts: 5 runs of 5. With a backup of MTU 1500 both move, and a Nebula follows.

**Cause.** A lossy link is left for one that passes a proof. [An earlier fix](narrower-backup-is-taken-late.md) cut that proof to the sender's own link, but the peer's own link is wide. Its proofs stay of full size, and its trials become `LosingLong`. `moveTo` (`lanes/uplinks.go`) measures the MTU of such trials only if their link is cheaper, which a backup never is.

**A likely cure, not applied.** At the end of `moveTo`, also keep a trial for `searchMTU` if `compareLink` calls it `AsGood`. The test's 3 seeds and the rest of `internal/lanes` then pass, and both ways moved in 2 runs of 2 of the tester's script. It narrows the whole tunnel on the word of a backup, and there was no time for `internal/sim`, the e2e tests or a tester.

**Failed attempt.** Ending the proof in a probe of `minMTU`. The bug stayed in 2 seeds of 3, and the earlier fix's test failed.

**Test.** `TestALossyLinkIsLeftForThePeersNarrowerBackup` in `internal/lanes`, an expected failure.
