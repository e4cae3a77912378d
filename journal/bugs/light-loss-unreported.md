# Steady loss under light traffic went unreported (in part open)

**Found by** the `operator3` tester, a model. Script: `operator3-light-loss-unreported`.

**How it showed.** At 2 packets a second and 15% loss, `lane_loss` was in 0 readings of 107. With b7a7fb0 it was in 35 of 94.

**Cause.** The history was wiped after 5 s with no Summary, and [needs 15 losses](light-loss-reads-as-heavy.md).

**Fix.** A pause wipes it only after 100 packets, or a minute. A first try counted them from the start of the share, and wiped too soon.
The `vfleet` tester, a model, then saw one lost packet bring back the 35% of a burst that had ended (`vfleet-old-loss-returns`). So a pause also wipes it once ten losses were due at that rate. With five, steady loss was wiped by chance. An old figure still comes back for 2 s if losses are closer than that, as one in 27 after a burst of 35% (`vblock-old-loss-returns-at-1pps`).

**Still open.** The problem shows only for a second or so after each loss, as with b7a7fb0, so the alert cannot fire. Dropping that condition was rejected, untried: the losses of a transfer that filled its link would be blamed on the path once it ended.

**Tests.** `TestOneLossDoesNotBringBackAnOldBurst`, `TestSteadyLossOutlastsThePausesOfLightTraffic`, and `TestSteadyLossIsReportedBetweenTwoLosses` as a known bug.
