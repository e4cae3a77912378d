# With a rule for the listen port, the pool's datagrams entered the overlay

**Found by** a developer, a model, while reading for [the mark from nftables](mark-from-nftables.md).

**How it showed.** A host with one link routed a peer's address into the overlay, and exempted the daemon with `ip rule sport 4242`. In the first seconds of a transfer, 45 of its datagrams entered its own device.
Only the firewall's check of their source stood between them and a loop, and masquerading onto the overlay would pass that.

**Cause.** Routes are asked for the listen port, and the pool follows because paths are held to their link. With one link they were not held, as the kernel seemed to have no other.

**Fix.** If any rule names a source port, the route is also asked for another port. Where that enters the overlay, paths are held, and one that is not held is forbidden.

**Cost.** One more look-up a second for each peer's address, on hosts with such a rule.

**Test.** The case "a rule" of `TestAnExemptionOfTheListenPortHoldsForLanesWhileItLasts` (e2e) failed before.
