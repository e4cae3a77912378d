# An upgraded receiver dropped the tunnel of a paused sender

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** a tester (a model): `vlanes-upgrade-drops-silent-sender`. Release b7a7fb0 has it too.

**How it showed.** A host streamed into a NAT and was stopped for 70 s. The receiver was upgraded meanwhile, and removed the tunnel 16 s later. The stream did not come back.

**Cause.** A receiver [keeps a silent sender's tunnel](receiver-drops-a-paused-sender.md), but did not hand over that it was doing so. The successor took its own unanswered messages for a dead tunnel.

**Fix.** The state has how long the stream had lasted, and when its end was probed.

**Still open.** Earlier releases hand over neither, so the upgrade from one drops such a tunnel. From a real b7a7fb0, the stream had not resumed 40 s after its sender woke, in one run.
`ReceiverUpgradedFromAReleaseKeepsTheTunnelOfAPausedSender` (a test that went with [the older builds](../older-builds.md)) is an expected failure.

**An attempt.** Every tunnel from an earlier release was taken for a silent sender's, until its peer was heard. The expected failure then passed, and from a real b7a7fb0 the tunnel was kept and the stream resumed, in one run.
But the state does not tell such a sender from an idle peer that has gone. In simulation, a dead peer's tunnel was still there after an hour and 529 tests, where it now ends after 13.
An upgraded hub would do that for each peer that had left, so it was not kept. Doing it only for tunnels that this host began was not tried.

**Test.** `TestUpgradedReceiverKeepsTheTunnelOfAPausedSender` upgrades before the stream's end is seen, and after. Both failed before.
