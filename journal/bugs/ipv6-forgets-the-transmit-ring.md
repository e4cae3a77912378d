# A change of IPv6 rules or addresses moved a socket to another transmit ring

**Found by** a developer, a model, by reading, when [the rings](../transmit-rings.md) were first dealt with (K3).

**How it showed.** On the real kernel, a send socket had a queue in one of two rings. After an IPv6 rule was added or an address deleted, what another CPU sent took the other ring, and so could pass it.
A Nebula would deliver that out of order, though it was not shown at one. An ordinary new route or address did no harm, which the first reading had wrong.

**Cause.** Those changes make every cached IPv6 route stale. The next send drops the socket's, and the kernel remembers no ring until a renewal restores it, up to 0.9 s later.

**Fix.** Before an IPv6 socket with a queue sends from another CPU than its ring's, it is asked whether it still has its route. If not, it is renewed from the ring's CPU.
A socket whose route cannot be restored is not asked until the next renewal, or each send would change CPU.

**Cost.** Two system calls, or 1.4 µs, for each such batch. Kernels that never choose a ring again also pay up to two more for an IPv6 batch, as later ones did already. IPv4 pays nothing.

**Rejected.** Renewing when the watcher of links hears of the change. The next send comes long before that.

**Test.** `TestAnIPv6SocketKeepsItsRingWhenRoutesChange` (package udp) failed in four cases of six before.
