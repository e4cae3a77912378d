# No tunnel where only an nftables mark kept it out of the overlay

**Mended for IPv4. Open for IPv6, and for rules that match the output interface.**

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

**Why IPv6 is open.** It cannot route a datagram to `lo` unless the socket is bound there, which also binds the second choice. An unmarked trial would enter the overlay. `listen.so_mark` works.

**Why `oifname` is open.** A tester, also a model, found it: `vnet-mark-by-interface`. The trial is routed to `lo`, so such a rule does not match it. No fix was tried.
`TestAMarkFromNftablesThatNamesTheOverlaysDevice` is expected to fail.

**Tests.** `TestOnlyAMarkThatNetfilterSetsLeadsPastTheOverlay` (package nic, on the real kernel). In `e2e`, `TestAMarkFromNftablesKeepsATunnelOutOfTheOverlay` and
`TestAnExemptionOfTheListenPortHoldsForLanesWhileItLasts` failed before, and `TestAMarkFromNftablesOverIPv6` is expected to fail. The script passes.
The second test first allowed 2 s for the end of the marking to be noticed. That took 0.05 to 2.1 s on a machine where `ip link` took up to 1.7 s. It now waits for `status`, and the first requires that one check notices.
