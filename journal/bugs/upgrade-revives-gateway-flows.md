# An upgrade revived flows that a reload had ended at other gateways

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** the `guards` tester, a model, with no script: with upgrades between random rule sets, 41 of 28,800 packets passed that Nebula refused.

**Cause.** A forwarded flow has a shared entry, which lets its replies return through another gateway until the rules change. Inherited entries
have grant 0, which is also the shared grant of a new process's first rules. So entries that a reload had voided counted again.

**Fix.** `Save` leaves them out. A state from an older build cannot be told apart, so the upgrade that installs the fix can still revive
such an entry. The present rules must allow the flow in any case.

**Test.** `TestAnUpgradeRevivesNoFlowThatAReloadEndedAtOtherGateways` in `internal/firewall`.
`AnUpgradeFromAReleaseRevivesNoFlowAtOtherGateways` (a test that went with [the older builds](../older-builds.md)) expects what is left. It runs no release, but inherits the entries that one would save.
