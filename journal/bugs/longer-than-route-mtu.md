# Packets longer than the peer's configured route MTU were lost for good

**Found by** the `packets` tester, a model. Script: `packets-longer-than-route-mtu`. Promises C13 and H9.

**How it showed.** One `tun.routes` entry gave the device an MTU of 8800. A route to another peer was added by hand, with no MTU, so 1,500-byte LAN
packets entered whole. 0 of 20 long pings came back, and TCP carried nothing. Nebula fragments them.

**Cause.** Paths to that peer were probed at 1300, its configured MTU. That passed, so the limit stayed 0, which the plane read as "any length". Lane data has DF.

**Fix.** The plane is always given the size that is probed, and slices anything longer.

**Cost.** Such a route gets no more from a jumbo network than its configured MTU gives.

**Test.** `TestPacketsLongerThanWasProbedAreFitted` in `internal/lanes`.
