# From a backup, IPv6's next hops were tried too seldom

**Found by** the `wlinks4` tester, a model: `wlinks4-hops-take-turns-slowly`. Promise H3.

**How it shows.** Two equal IPv6 hops die for 25 s, and the first mends. A tunnel with a Nebula that sends no `recv_error` leaves the backup after about 49 s. Nothing is lost.
It took 18 s before [the hops took turns](ipv6-returns-to-a-dead-next-hop.md), so this is a regression.

**Cause.** `failBack` tests one hop for each back-off, which grows to 30 s.

**Fix.** The back-off's limit is divided among the hops, so each is tested every 30 s, as a single link is.

**Cost.** A test by a link that only sends loses some of the peer's packets. That happens once in 30 s for each such hop, and not once for all of them. A test by a hop that is dead both ways never reaches the peer.

**Rejected.** Undoing the turns. If only the second hop mends, the tunnel would stay on the backup for good.

**Test.** `TestEachHeldHopIsTriedAsOftenAsASingleLink` (package compat).
