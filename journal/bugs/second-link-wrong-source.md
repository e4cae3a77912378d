# A second link with two addresses sent from the wrong one

**Found by** a tester, which is a model: `core3-second-link-wrong-source`.

**How it showed.** A backup link had one address to manage its modem, and then the one that its route uses. When the first link failed, IPv4 stayed dead, and IPv6 stalled for 6 s.

**Cause.** The kernel was asked for a source only on the link that it would choose. On any other, the first address of the right kind was taken.

**Fix.** Where a link has several of one kind, the kernel is asked which its route by that link has. The script's worst stall is 0.3 s. At first that address replaced the link's first, [which was wrong](second-link-takes-transit-address.md).

**Cost.** One more look-up a second for each peer's address and further link.

**Not changed.** A Laneway peer is still offered the link's first address, and learns the other from our probes.

**Test.** "a backup with two addresses" in `TestALinkThatOffersNoSourceStillCarries` (package nic, on the real kernel).
