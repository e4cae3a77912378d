# Packets longer than the host's own link were lost for a second

**Found by** a tester, which is a model, with random values of `tun.mtu` in a recorded fleet.

**How it showed.** With `tun.mtu` above the link's MTU, long packets to a Laneway were lost for about 1 s at first contact, and counted as `send_failed`.
The same followed a reload or an upgrade that raised `tun.mtu`, and `ip link set eth0 mtu` to less. Nebula has the kernel fragment them, and loses none.

**Cause.** Lane data has DF, and only probes told a tunnel its width. So the host learnt of its own link as of any narrow path: by losing data.

**Fix.** The list of links has each one's MTU. A tunnel's full size is at most what fits every link that one of its lanes is on, and is worked out again when a lane moves or a link changes.
Status still gives that width as `path_mtu`, and now drops it as soon as the link grows.

**Not taken.**
- To send a refused datagram again in fragments. The peer would report that a long one had come, which validates the size, so no search would ever lower it.
- To go by the widest of the equal links. That keeps jumbo packets on the wide one, but the tunnel leaves the narrow one only by losing data there.
- To go by the base's link alone. When the base moved to a wide link, the lanes that stayed behind would lose their long packets.

**Cost.** A tunnel that begins on a narrow link beside an equal wide one now uses both at the narrow size, where it would have left the narrow one. `lanes.links.backup` restores that.

**What is left.** A link that narrows refuses long datagrams until the daemon has read the change. A narrow hop further on is still found by loss.

**Test.** `TestNothingIsLostForBeingLongerThanOurOwnLink` in `internal/lanes`.
