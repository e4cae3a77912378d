# Packets longer than the host's own link were lost for a second

**Found by** a tester, which is a model, with random values of `tun.mtu` in a recorded fleet.

**How it showed.** With `tun.mtu` above the link's MTU, long packets to a Laneway were lost for about 1 s at first contact, and counted as `send_failed`.
The same followed a reload or an upgrade that raised `tun.mtu`, and `ip link set eth0 mtu` to less. Nebula has the kernel fragment them, and loses none.

**Cause.** Lane data has DF, and only probes told a tunnel its width. So the host learnt of its own link as of any narrow path: by losing data.

**Fix.** The list of links has each one's MTU. A tunnel's full size is at most what fits every link that one of its lanes is on, and is worked out again when a lane moves or a link changes.
Status still gives that width as `path_mtu`, and now drops it once the link has grown and a search has passed.

**Not taken.**
- To send a refused datagram again in fragments. The peer would report that a long one had come, which validates the size, so no search would ever lower it.
- To go by the widest of the equal links. That keeps jumbo packets on the wide one, but the tunnel leaves the narrow one only by losing data there.
- To go by the base's link alone. When the base moved to a wide link, the lanes that stayed behind would lose their long packets.

**Cost.** A tunnel that begins on a narrow link beside an equal wide one now uses both at the narrow size, where it would have left the narrow one. `lanes.links.backup` restores that.

**What is left.** A link that narrows refuses long datagrams until the daemon has read the change. A narrow hop further on is still found by loss.

**Test.** `TestNothingIsLostForBeingLongerThanOurOwnLink` in `internal/lanes`.

## The fix took a wider link for a wider path

**Found by** a tester, which is a model, in c9f8b832 before any release: `v-core-wider-link-is-used-unprobed`.

**How it showed.** A host's first link had an MTU of 1400, its backup 1500, and the path carried 1400. When the first link died, long packets were lost for 4.0 to 4.5 s at a round trip of 280 ms, against 1.5 to 2.2 s before.
Raising a link's MTU over such a path lost 0.7 s of them, against none.

**Cause.** While the link capped the full size, no search had cause to set a limit. When the cap rose, so did the size, on a path that had been validated only at the old one.

**Fix.** When the cap rises, `fitDevice` keeps the size in force as an unconfirmed limit, and a search begins at once. The tester's script now gives 1.8 s.

**Cost.** Packets are cut to the old size for one more round trip, or for 30 s if that search gets no answer or an upgrade falls within it.

**Tests.** `TestFailoverToAWiderLinkOnANarrowPathIsInTime` and `TestAWiderLinkIsNotTakenForAWiderPath` fail without it. `TestAnIdleTunnelTakesUpAWiderLink` checks that the search needs no traffic.
