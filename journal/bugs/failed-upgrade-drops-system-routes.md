# A failed upgrade dropped what waited for a route of the system's table

**Found by** a tester, which is a model: `upgrade-failed-drops-system-routes`.

**How it showed.** With `tun.use_system_route_table`, 16 to 2,314 packets were dropped as `no_route` when a successor died or hung.

**Cause.** A start, a takeover and a rebuild after a failure each finished the parts in their own way. Only the takeover read the system's routes
before the data path began on the packets that had queued.

**Fix.** `assemble` reads them, for all three.

**Test.** `TestUpgradeKeepsGatewaysFromTheSystemsRoutes` in `e2e` has a failed upgrade added. It lost 70 datagrams without the fix.
