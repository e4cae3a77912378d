# Partly open: a lossy link was not left for a sound backup

**Found by** the `record3` tester, a model: `record3-lossy-link-never-left`. Promises N7, B4. Release b7a7fb0 has it.

**How it showed.** The better of two links lost 30% at random. A tunnel with Nebula never moved, and TCP stalled for over 5 s. At 15%, two Laneways took the backup, went back within 3 s, and stayed.

**Cause, with Nebula.** A search for loss left backups out, on purpose, as overload can bring that verdict about.

**Fix.** It admits them where Nebula answers probes, as a backup must then answer 111 in a row. Tests show no such thing, so a search by tests still leaves them out.
With backups admitted to both kinds, the script lost nothing after its first second in seven runs at 12% and 30%. Four runs with the first link filled by TCP sent nothing by the backup.

**Two regressions of the first fix,** which asked for 37 answers, whatever the cause of the loss.

- With 10% lost at the Nebula's own end, a backup passed by luck, in 4 runs of 8 (the `vlinks3` tester, a model: `vlinks3-equal-loss-takes-metered-link`). Hence the longer run, for a costlier link only. One run in ten still had a spell on the backup, which was not traced.
- A link that other traffic overloaded was left for a marked backup. Backups are now left out while the path has a standing queue. With 35 and 120 ms of queue, the backup was taken in 2 runs of 2, and now in none of 6.

A burst of lost tests still counts as silence, and then any link that answers may be taken. So it was before either fix, under an overload with 12 ms of queue.
`TestABackupThatIsAsLossyIsNotTaken` and `TestALossyLinkIsLeftForABackupUnlessItIsFull` (package compat) failed before.

**Still open between Laneways.** A return needs only 13 answers in a row, and is tried without end. Why the tunnel then stays was not traced. Lost probes raise the loss that counts as usual, which may explain it.

**Failed attempt.** Asking 110 answers of every return, [as of the primary path](port-acl-returns-to-a-lossy-link.md). The base went back no more, but two runs of three still lost 5% and 17%.
It would also slow each return on a long path, so it was not taken.

**Tests.** `TestATunnelWithNebulaTakesItsBackupWhileALinkIsLossy`, whose tunnel stayed in six runs of six before. `TestLanewaysTakeTheirBackupWhileALinkIsLossy` is an expected failure, and showed it in 18 of 18.
So is `TestATunnelWithAQuietNebulaTakesItsBackupWhileALinkIsLossy`, for a Nebula that sends no recv_errors, which showed it in 5 of 5.
