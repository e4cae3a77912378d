# "The path is narrower than tun.mtu" stayed after tun.mtu was lowered to fit

**Found by** the `ops` tester, a model. Script: `ops-path-mtu-warning-outlives-its-fix`. Promise O29.

**How it showed.** 38 s after the reload, `tun.mtu` was 1280, `path_mtu` 1340, and the warning stood.

**Cause.** `status` showed the measured width whenever there was one.

**Fix.** It shows it only while it is below the MTU. The width itself is kept, as it holds again if the MTU is raised.

**Test.** `TestAPathIsNotNarrowOnceTheMTUFitsIt` in `internal/lanes`.
