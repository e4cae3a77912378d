# Every second reload dropped a route's MTU

**Found by** the `ops3` tester, a model: `ops3-reload-flips-route-mtu`. Both releases have it.

**How it showed.** With a `tun.routes` entry for the overlay's whole network, the route's MTU went 1200, 1440, 1200 over reloads that changed nothing. Long packets were lost in every other spell.

**Cause.** Two wanted routes stood for one in the kernel. The first replaced it, and the second was compared with a listing from before that.

**Fix.** One route is wanted for each prefix and metric. It has the last MTU, and keeps the network's source address.

**Test.** `TestARouteForTheWholeOverlayKeepsItsMTUThroughReloads`, in `internal/tun`.
