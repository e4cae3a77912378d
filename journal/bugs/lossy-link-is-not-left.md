# Partly open: a lossy link was not left for a sound backup

> **Open: flows take over 3 s to resume.** A lossy path is left late with a Nebula that sends no `recv_error`. Take a faulty link down.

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

**Cause, between Laneways.** A return needed only 13 answers in a row, and was tried without end. With that cured, a link that lost 15% was still never left, in 4 runs of 4: each of its paths is only as bad as the others.

**Fix.** The [peer's record](../peer-records.md) sums a link's probes over its paths. While that shows the link in use to be lossy, the others get the trials that a cheaper one would, and the base takes one that loses clearly less.
No lane takes the lossy link until the base is back. With UDP at 15% and 30%, five runs of six moved within half a second and one in 2.5 s. All were back within half a second of the loss ending.

**By design,** loss beside a standing queue is taken for overload. Four BBR transfers fill the link despite 30%, and stayed in 6 runs of 6. Four CUBIC transfers left it in 3 of 3 at 30%, and in 1 of 3 at 15%.

**Failed attempt.** Asking 110 answers of every return, [as of the primary path](port-acl-returns-to-a-lossy-link.md). The base went back no more, but two runs of three still lost 5% and 17%.
It would also slow each return on a long path, so it was not taken.

**Still open with a Nebula that sends no recv_errors.** A link can then be measured only by moving there. The tests of a search also draw the Nebula's replies astray for 2 s, which excuses the loss and ends the search.

**Failed attempt** (`experiments/path-records/quiet-nebula.patch`). Once the record shows the link to be lossy, the tunnel tries each other link, and stays off the first for 30 s if that is better. Shares of two minutes spent on the backup, over five seeds:

| Version | The first link loses 15% | Both do | Real daemons that had moved in 3 s |
|---|---|---|---|
| As it is | 0 | 0 | 0 of 12 |
| The link's verdict is not excused | 2%, and once 90% | 2 to 20% | 6 of 10 |
| Nor do stray replies count as loss | 77 to 91% | 6 to 34% | 3 of 12 |
| Nor does a path's verdict interrupt the sample | 87 to 92% | 8 to 58% | 8 of 10 |

The last mostly works, but puts a tunnel on a metered link for no gain, and takes five special cases.

**A regression of the fix between Laneways.** Where a filter dropped the probes from pool ports, their loss was laid on the whole link, and the base left a path that lost nothing for the backup.
`TestPeerStaysOffALinkThatOnlySends` failed 6 runs of 60, and none at da8302b. Three conditions were tried beside the link's record.

| A link is lossy only if | That test failed | The lossy link was not left |
|---|---|---|
| The record of the base's path shows loss | 0 of 50 | 10 of 14 |
| That record is not clearly clean | 0 of 40 | 9 of 14 |
| Some lane is losing data, which was chosen | 0 of 50 | 0 of 20 |

The first two probably fail because the record counts clean data, and only probes as lost.

**Tests.** `TestATunnelWithNebulaTakesItsBackupWhileALinkIsLossy`, whose tunnel stayed in six runs of six before. `TestLanewaysTakeTheirBackupWhileALinkIsLossy` failed 18 of 18 before, and none of 12 after.
`TestATunnelWithAQuietNebulaTakesItsBackupWhileALinkIsLossy` is an expected failure.
