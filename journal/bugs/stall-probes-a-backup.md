# A brief stall put probes on a backup link

**Found by** `TestRoutingTableIsObeyed`, which failed two full runs of three (seeds 411133855 and 394187949). Promise H2.

**How it showed.** One or two datagrams left by a backup, over 2 s after the routes had changed. Alone the test passed 120 runs of 120.

**Traced** by a model, with a build that logged each control message on a link that costs more than the base's, and its caller. With 18 labs on four cores, 0 of 144 failed. With 27, 5 of 252 did.

| Cause | Fix |
|---|---|
| A search took in the backups after one timeout, which is 31 ms on a LAN. A peer that waited 60 ms for a core was probed there, and answered there | It waits 200 ms too |
| A train that left during such a search drew the scheduler's candidates from the backups. Nothing removed them, so trains and proofs took the backup for as long as the flows lasted | Trains draw only from what costs no more than the base, and drop any other candidate |
| A candidate that was pruned during its vetting or probation was probed every 20 ms for up to 2 s. Its answers no longer counted, so the vetting never ended early | Pruning ends both |

The first two were seen in traces, and the third was found by reading. The runs in CI left no trace, so **which of them those were is not known**. Their flows had no gap over 11 ms.

**Wrong guess.** That it was an answer to a keepalive, or to a probe of a standby path. No trace has one.

**Cost.** Where a link dies silently and only a backup is left, the search reaches that in its fourth round, not its second: 240 ms later on a LAN. A lost carrier or route does not wait.

**What is left.** A stall of over 300 ms is not told from a dead link, and is not meant to be. With 30 labs on four cores, where flows had gaps of 140 to 600 ms, 7 of 240 still failed.
In two the link passed for lossy, and in three the base took over 2 s to leave the old link, probably as late answers spoilt its proofs.

**Tests.** `TestAShortStallPutsNothingOnABackup`, `TestABackupIsLeftAloneOnceASearchIsOver` and `TestPathThatIsPrunedIsProbedNoMore`.
