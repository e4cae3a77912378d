# A tunnel with Nebula kept returning to a lossy first link

**Found by** the `core4` tester, a model: `core4-lossy-first-link-is-taken-again`. Promise N7.

**How it showed.** The best of two links lost 10%. The tunnel left for the sound backup, and was back every 20 s or so. Up to 325 packets were lost in 80 s.

**Cause.** Only the listen port is held down. The same link was tried from the pool without end, and 24 probes in a row pass one time in 12.

**First fix.** A link that was left for loss must answer all but three of 111.

**Failed attempts.** Times are from the rig of package compat, with 40 seeds, unless a tester is named.
- Asking for all 111. The `vlinks4` tester, a model, showed that 2% loss each way at the far end then kept the tunnel on the backup for 33 s to over 95 (`vlinks4-light-loss-keeps-nebula-on-backup`).
- Asking for 24 again once the backup loses a test. A backup that lost 0.2% was then left for the lossy link after a median of 86 s.
- Waiting out the timeout before forgiving a probe. A burst of 50 or 100 ms then counted as one, and passed. The next probe now follows within two round trips, or 11 ms.

**Cost.** Where 4% of round trips fail, the return takes a median of 7 s, against 4 s after an outage, and over 30 s in 3 runs of 40. At a round trip of 150 ms that is 16 s, and 8 runs.
A link that goes on losing 10% was taken again within 30 s in one run of 40, and in most not within 4 minutes.

**A renewal or an upgrade forgot the loss**, and lost up to 356 packets (`vlinks4-upgrade-returns-to-lossy-link`). Both already pass on the hold-down, so on a backup that now asks for the longer run.
A renewal that the Nebula begins is [another bug](nebulas-renewal-returns-to-our-bad-link.md).

**What that left.** Loss can look like silence. A link that is left for that needs only 24 answers, so it is taken again until it is left for its loss. That happened in one run of the first script's three.
Asking for the longer run after any attempt that was partly answered was tried, and mends it. But where all links lose 6%, a tunnel then stayed on the backup for over 30 s after a plain outage in 32 runs of 120, against 7. It was undone.

**Fix.** No run is counted, and the reason for leaving no longer matters. The link is probed until the peer's record shows it to lose no more than the one in use. [That design](../peer-records.md#one-comparison) has the figures.
A link that came back losing 10% was taken within two minutes in 59 runs of 60 before, and in none after. Where all lose 10%, the return takes a median of 6 s, down from 20. After a plain outage it takes 2.8 s, up from 2.1.

**Tests.** In package compat, `TestALossyFirstLinkIsTakenAgainOnlyOnceItsLossEnds`, `TestLossThatEveryLinkSharesDoesNotKeepATunnelOnTheBackup`, `TestALinkThatLosesInBurstsIsNotTakenAgain` and `TestTheNextMonitorStaysOffALossyFirstLink` each failed before its step.
`TestAFirstLinkThatComesBackLossyIsNotTakenAgain` failed before the last, which `TestAFirstLinkThatComesBackAsLossyAsTheBackupIsTaken` guards.
