# Partly open: a tunnel with Nebula kept returning to a lossy first link

**Found by** the `core4` tester, a model: `core4-lossy-first-link-is-taken-again`. Promise N7.

**How it showed.** The best of two links lost 10%. The tunnel left for the sound backup, and was back every 20 s or so. Up to 325 packets were lost in 80 s.

**Cause.** Only the listen port is held down. The same link was tried from the pool without end, and 24 probes in a row pass one time in 12.

**Fix.** A link that was left for loss must answer 111, as the backup did.

**Still open.** Loss can look like silence. A link that is left for that needs only 24, so it may be taken again before it is left for its loss. That happened in one run of the script's three, which then fails.
`TestAFirstLinkThatComesBackLossyIsNotTakenAgain` is an expected failure. Its link dies and then loses 10%, and all five seeds take it again within 35 s.

**Rejected.** Asking for 111 after any attempt that was partly answered. Where all links lose a few percent, that would keep a tunnel on a metered backup for minutes after an outage.

**Test.** `TestALossyFirstLinkIsTakenAgainOnlyOnceItsLossEnds` (package compat). It failed before.
