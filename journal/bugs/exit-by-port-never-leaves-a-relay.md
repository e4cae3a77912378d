# A host routed by destination port never left a relay

**Found by** a tester (a model): `verify4-exit-by-port-never-leaves-relay`.

**How it showed.** A host sent everything to an exit node, and exempted the daemon with `ip rule dport 4242`. It was still relayed 20 s after the direct path opened, though a new tunnel was direct at once.

**Cause.** Before following a peer to an address, we ask the kernel for a route there, at the port of the tunnel's path, as lanes come from other ports. A relayed path has no such port, so the rule did not match and the route led into the tunnel.

**Fix.** A relayed tunnel asks with the port that the packet came from (`roaming.allows`). It has no lanes, so that is the port that it would move to. It costs nothing.

**Test.** `TestHostRoutedByDestinationPortLeavesItsRelay` in `e2e` failed before. The script passes.
