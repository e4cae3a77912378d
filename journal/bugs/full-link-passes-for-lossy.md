# Partly open: a link that is only full passes for lossy

> **Open: the wrong path or link is used.** A full link whose queue is under 10 ms can pass for lossy, so that a backup is probed, and may be taken. Put a link that must carry nothing in `lanes.links.never`.

**Found by** a chance failure of `TestLinksThatAreLeftOut/preferred_ranges` (seed 510853551). With 12 to 14 copies on four cores, 3 of 590 runs failed.

**How it shows.** A backup gets trials and proofs, about 10 kB. If those pass, the tunnel may move there.

**Cause.** A link is lossy if its record says so, a lane loses data, and no lane's round trip shows a queue of 5 ms. Transfers that begin together overflow a queue before that shows. Both traced runs met the verdict in their first 200 ms.

**Fix, in part.** While a lane has a new transfer, the record must have called the link lossy for 500 ms. Then 0 of 700 runs failed.

**Cost.** Such a tunnel leaves a link that is really lossy up to 500 ms later.

**Still open.** In the simulation, eight transfers through a queue of 2 to 7 ms still draw trials of the backup. With 8 ms or more they do not.

**Failed attempt.** Also excusing a lane whose one-way delay has shown a queue within 2 s. The backup was still probed in 8 runs of 12, against 11, and a real loss beside any slight queue would go unanswered.

**Test.** `TestTransfersThatBeginTogetherPutNothingOnABackup` holds the fix, and has the rest as an expected failure.
