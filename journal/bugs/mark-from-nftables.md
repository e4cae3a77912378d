# No tunnel where only an nftables mark kept it out of the overlay

**Found by** an earlier check, written by a model: `check-exit-by-port`.

**How it showed.** A client routes everything to an exit node, and exempts the daemon's datagrams with `udp sport 4242 meta mark set 7` and a rule for that mark. Nebula works. Laneway sent nothing,
and `status` said that the route takes the overlay's own device.

**Cause.** Netfilter routes a datagram again after the kernel's first choice, and a route look-up cannot show that. To the daemon this was the loop that it must not make.

**Fix.** Where an address is routed into the overlay, and a rule for some mark would lead past it, the daemon makes a trial (`udp.Ports.Try`). It sends a punch from the listen port that is routed to `lo`,
with a TTL of 1, and reads from the transmit stamp which interface it reached. If that is on a mark's route, this counts as the kernel's choice. Every path is then held to its link, so that the pool's
ports cannot enter the overlay. The daemon never sets the mark itself, and makes no trial if any mark leads to a `never` link. The trial is repeated with each second's check of the routes.

**Cost.** On such a host, one byte a second to each such address, which ends at the first router or in `lo`. A first tunnel may wait a second for the next hop to be resolved.
For up to a second after the marking ends, datagrams still leave by the link.

**Rejected.**
- Using the mark of any rule that leads outside. That is a guess, and on a gateway with policy routing it would go around the operator's table.
- Sending anyway, and dropping our own datagrams when the device yields them. A host that masquerades onto the overlay rewrites their address and port, so they look like a forwarded host's.

**The first fix missed two cases.** IPv6 cannot route a datagram to `lo` unless the socket is bound there, which also binds the second choice. And a rule with `oifname` does not match a trial to `lo`,
as a tester, also a model, found: `vnet-mark-by-interface`. So if that trial shows nothing, a second is routed as any datagram is. Unmarked, it reaches the daemon's own device, and the plane drops it
by its TTL and its one byte, which no NAT changes. If only this trial gets out, paths are not held, as that would undo the mark, and the pool sends only if it is marked too.
That costs a comparison for each packet from the device. For up to a second after such marking ends, datagrams enter the overlay, as Nebula's do for good.

**Tests.** `TestOnlyAMarkThatNetfilterSetsLeadsPastTheOverlay` (package nic, on the real kernel). In `e2e`, `TestAMarkFromNftablesKeepsATunnelOutOfTheOverlay` and
`TestAnExemptionOfTheListenPortHoldsForLanesWhileItLasts` failed before, as did `TestAMarkFromNftablesOverIPv6` and `TestAMarkFromNftablesThatNamesTheOverlaysDevice`. The scripts pass.
The second no longer counts trials among what enters the device. `TestAnUnmarkedTrialEndsInTheDaemon` covers those.
The second test first allowed 2 s for the end of the marking to be noticed. That took 0.05 to 2.1 s on a machine where `ip link` took up to 1.7 s. It now waits for `status`, and the first requires that one check notices.
