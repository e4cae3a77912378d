# Status warned of a route that was back

**Found by** the `strain` tester, a model. Script: `strain-status-keeps-a-mended-route`.

**How it showed.** After a reload with the device down, `status` said that a route was not in force until the next reload, though the daemon had put it back.

**Cause.** The status kept all of a reload's errors, beside those of the watcher that repairs the device.

**Fix.** The reload still reports a refused route, and the status leaves it to the watcher. Leaving out only "network is down" was considered, but the watcher mends a route whatever had refused it.

**Test.** `TestStatusForgetsARouteThatIsBack`.
