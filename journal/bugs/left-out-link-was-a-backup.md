# An unnumbered link that the allow list leaves out served as a backup

**Found by** the `vlinks3` tester, a model: `vlinks3-left-out-link-carries`. It came with [unnumbered backups](next-hops-are-left-to-the-kernel.md), and was never released.

**How it showed.** With `eth1: false` among the interfaces of `lighthouse.local_allow_list`, that link took all traffic when the first died.

**Cause.** Backups were chosen by their role, and the list changes the role only of a link with an address.

**Fix.** The list's verdict on the name is kept for every link. The script now sends nothing by it.

**Test.** `TestAnUnnumberedLinkThatTheAllowListLeavesOutIsNoBackup` (package nic) failed before.
