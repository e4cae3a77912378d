# A `fleet groups` that failed halfway undid a demotion that a restore had lost

**Found by** a tester, a model, at 0f754d32. Script: `v-fleet-failed-groups-undoes-a-demotion`. It came with 5a472b2c.

**How it showed.** `--trust-database` lost a demotion. The operator repeated it, and the command exited 1. The lighthouse with the demotion returned, and the host was renewed with `admin`.

**Cause.** The command's first step [grants the new groups beside the old](failed-groups-cuts-host-off.md), and dated that grant now. It so passed for [the later command](regroup-after-lost-change-revokes.md).
Before 5a472b2c it already outranked a demotion that only a policy brought back.

**Fix.** That grant is dated just after the one that it widens, so any that was decided since outranks it. And a row keeps its certificate against a successor only if its grant has just that certificate's groups.

**Test.** `TestACommandThatFailsHalfwayUndoesNoLostDemotion`.
