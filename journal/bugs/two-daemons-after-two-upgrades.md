# Two upgrades at once left two daemons on one device

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** a tester, which is a model: `upgrade-twice-two-daemons`.

**How it showed.** Two `laneway upgrade` commands 0.1 s apart. The first exited 1 and the second 0. Two processes then read the same queues and
sockets, lost up to 71% and reordered thousands of datagrams.

**Cause.** A successor served requests during the 200 ms in which it proves itself. Asked to upgrade, it handed over and exited without telling its
predecessor that it had carried traffic. The predecessor took that for a failure, and carried on beside the third process.

**Fix.** A process serves no upgrade or reload until it has released its predecessor.

**Cost.** Such a request waits up to 200 ms. The fault is in the middle process, so two quick upgrades *to* b7a7fb0 or 0.1.0 can still meet it.

**Test.** `TestSecondUpgradeWaitsForTheFirst` in `e2e`. `TwoQuickRollbacksLeaveOneDaemon` (a test that went with [the older builds](../older-builds.md)) expects the failure with b7a7fb0.
