# `LanewayPathLosing` did not fire under steady loss

**Found by** the `operator` tester, a model. Script: `operator-loss-alert-never-fires`. Promises O29 and O35.

**How it showed.** In 14 minutes of 10 to 30% loss, a real Prometheus fired the alert on none of six hosts. It was pending in about 50 evaluations of 54.

**Cause.** The problem `lane_loss` went by each lane's own figure, which covers about 0.2 s. Under light traffic that is a few packets, so it swung
between 1 and 30%. One scrape without the problem starts the rule's ten minutes again.

**Fix.** The problem also goes by the median of the last five seconds, while some lane still shows a trace of loss and nothing is full. Without the trace, the
median would blame a path for some seconds after a congested transfer had ended. The rule bridges gaps of under two minutes, so it also clears up to two minutes late.

**Tests.** `TestSteadyLossIsAProblemAtEveryReading`, and a series with gaps in `packaging/alerts_test.yml`.
