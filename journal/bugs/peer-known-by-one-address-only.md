# A peer that was called by its second address had no other way

**Found by** a tester (a model): `mixed-peer-called-by-ipv6-has-no-other-address`.

**How it showed.** With certificates for IPv4 and IPv6, a peer that was called by IPv6 failed over to its other underlay address in 11 s, not 0.7, and stayed on a relay for 64 s.

**Cause.** Static entries and lighthouses' replies are kept under the overlay address that was asked for. A tunnel asks under the first address of its peer's certificate.

**Fix.** Once there is a tunnel, `Candidates` and `Relays` gather what is known under all the peer's addresses, as Nebula's one list does. It costs nothing.

**Test.** `TestAPeersAddressesShareWhatIsKnownOfIt`.
