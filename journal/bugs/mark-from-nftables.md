# No tunnel where only an nftables mark keeps it out of the overlay

**Open.** No fix was built: the two below were designed and set aside.

**Found by** an earlier check, written by a model: `check-exit-by-port`.

**How it shows.** A client routes everything to an exit node, and exempts the daemon's datagrams with `udp sport 4242 meta mark set 7` and a rule for that mark. Nebula works. Laneway sends nothing,
and `status` says that the route takes the overlay's own device. With `listen.so_mark: 7` it works, as it does with a host route, or a rule for either port.

**Cause.** Netfilter routes a datagram again after the kernel's first choice, and a route look-up cannot show that. To the daemon this is the loop that it must not make.

**Set aside.**
- Using the mark of any rule that leads outside. That is a guess, and on a gateway with policy routing it would go around the operator's table.
- Sending anyway if such a rule exists. The lanes' ports get no mark, so their probes would pass through the tunnel itself, be answered, and draw lanes into the loop. It first needs the
  data path to drop the daemon's own datagrams when the device yields them, and to tell those from a forwarded host's.

**Test.** `TestAMarkFromNftablesKeepsATunnelOutOfTheOverlay` (e2e), whose case for Laneway with no `listen.so_mark` is expected to fail.
