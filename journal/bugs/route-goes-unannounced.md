# A route that went without an event black-holed the tunnel

**Found by** a tester, which is a model: `hosts-nexthop-unseen`, `hosts-expired-route` and `hosts-stale-system-route`. A reviewer, also a model, found the part about errors by reading.

**How it showed.** After `ip nexthop del` a tunnel stayed held to the old link for good, and after an IPv6 route expired, for 25 s. With `use_system_route_table`,
packets went on to the gateway of a route that had gone with the device's link, address or next hop.

**Cause.** The kernel's answers were kept until an event came. IPv4 sends no event for routes that go with something else, and IPv6 reports an expired route only when it
collects garbage. Also, any netlink error was remembered as a route that refuses.

**Fix.** A `Set` lists what it has asked. Once a second the watcher asks it all again, off the control goroutine, and makes a new `Set` only if an answer differs. Next hops are
watched too. A failure to ask is "unknown", which forbids nothing and is asked again. The watcher of the system's routes looks again after the device's link or address changes, or a next hop is deleted.

**Cost.** Four route look-ups a second for each peer's address, and at most 4,096. The first version had no such bound, and would have renewed the `Set` each second on a lighthouse with 16,000 hosts.

**Rejected.** More events alone, as expiry has none. Asking again only when a search fails, as a forbidden path that still works never fails. Listing the whole table each second, as a host may have a full BGP feed.

**Tests.** `TestARouteThatExpiresIsLeft` and `TestAFailureToAskForbidsNothing` (package nic), `TestARouteThatGoesUnannouncedIsWithdrawn` (package tun), and "a next hop is deleted" in `TestRoutingTableIsObeyed` (e2e).
