# `doctor` failed a working client of an exit node

**Found by** the `ops3` tester, a model: `ops3-doctor-fails-a-working-exit-client`. b7a7fb0 has it too.

**How it showed.** The daemon's datagrams were exempt by source port or by a mark from nftables. Nothing was lost, yet `doctor` said that the tunnel would carry itself.

**Cause.** It looked the route up by address and `listen.so_mark` alone.

**Fix.** It also asks the code that chooses the daemon's routes, with a fresh view of the kernel's tables.

**Rejected.** Going by a peer's `forbidden` in the status, which can be 2 s behind a change of routes.

**Test.** `TestCLIDoctorKnowsWhatKeepsATunnelOutOfTheOverlay`, in `e2e`.
