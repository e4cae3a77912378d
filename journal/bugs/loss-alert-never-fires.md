# `LanewayPathLosing` did not fire under steady loss

**Found by** the `operator` tester, a model. Script: `operator-loss-alert-never-fires`. Promises O29 and O35.

**How it showed.** In 14 minutes of 10 to 30% loss, a real Prometheus fired the alert on none of six hosts. It was pending in about 50 evaluations of 54.

**Cause.** The problem `lane_loss` went by each lane's own figure, which covers about 0.2 s. Under light traffic that is a few packets, so it swung
between 1 and 30%. One scrape without the problem starts the rule's ten minutes again.

**Fix.** The problem also goes by the median of the last five seconds, while some lane still shows a trace of loss and nothing is full. Without the trace, the
median would blame a path for some seconds after a congested transfer had ended.

**Undone.** The rule was also changed to bridge gaps of two minutes. The `verify5` tester, a model, showed that it then fired at 1% loss, since
[a false reading](light-loss-reads-as-heavy.md) in one scrape of eight was enough. The daemon's figure alone has no gaps in the script, so the rule is as it was.

**Tests.** `TestSteadyLossIsAProblemAtEveryReading`, and a series with gaps, which must not fire, in `packaging/alerts_test.yml`.

## One reading in 130

**How it showed.** The script still missed the problem in one reading of about 130, in some runs. The one busy lane then showed no loss, and the tunnel 15%.

**Cause.** The trace was taken from the lane's own figure. With every path lossy the lane keeps moving, and what arrives of its last leg is taken off its recent losses, which are only four or five.
The simulation showed a figure of exactly 0, for 0.1 s, once in 20 minutes of such traffic.

**Fix.** The loss also counts as going on while the last Summary's second had losses (`tx_losing`, `rx_losing`). The lane's figure steers traffic, so it is as it was.

**Tests.** `TestLossOnEveryPathGoesOnAtEveryReadingUntilItEnds` and `TestSteadyLossIsReportedWhileAMovedLaneShowsNone`.
