# doctor missed a route that takes a peer's second address

**Found by** a tester, a model.

**How it showed.** On a dual-stack overlay, `fd00::/80 dev br0` took a peer's IPv6 address. `ping` failed, and `doctor` said that no route keeps packets from the device.

**Cause.** `doctor.Routes` looked up only each peer's first address.

**Fix.** It looks up all of them that lie in this host's networks.

**Test.** `TestCLIDoctorFindsARouteThatTakesOverlayIPv6`.
