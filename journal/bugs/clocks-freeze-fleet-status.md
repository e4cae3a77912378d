# A fast clock made the database drop the hosts' reports

**Found by** a tester, which is a model. Scripts: `t3-clock-step-freezes-fleet-status`, `t3-skewed-authorities-lose-reports`.

**How it showed.** After a clock was set back, a killed host stayed online, and `revoke` counted no host. Of two authorities 15 s apart, one called the other's hosts offline.

**Cause.** Reports and heartbeats were ordered by the clocks of whoever wrote them.

**Fix.** Those times are kept by the database's clock. An authority always replaces its own report, and any that is dated in the future. A heartbeat from the future is no sign of life. An authority that cannot write has none either, as on a full disk, and the message now says so.

**Tried or considered.** The first fix had only the database's clock and an authority's own reports. That missed a restart after the step, on SQLite.

**Test.** `TestWhatAFastClockWroteGivesWay`, `TestPostgresAsOthersSetItUp`.
