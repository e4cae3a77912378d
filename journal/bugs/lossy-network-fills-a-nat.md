# A light stream on a lossy network takes many of a NAT's sessions

**Open. Found by** a tester (a model): `verify4-light-stream-on-lossy-network-fills-nat`. Release b7a7fb0 has it too.

**How it shows.** Every path loses 3 to 5%, and a server sends 20 datagrams a second to a client behind a NAT. Within 35 s the client holds about 160 sessions, where it needs one. The simulation gives 162 to 201.

**Cause**, traced in the simulation. Sooner or later the path is judged to have failed. A lossy path is left only for one that answers 37 probes in a row, which few do here, so the search lasts.
After 0.6 s `openForSearch` asks the peer to open 48 ports, twice, and it opens two sessions for each.

**Not tried.** The tester's idea is to keep to the session limit unless the path is silent. But the search cannot tell a network where all paths lose from one where most do, except by trying many.
With 7 of 8 lossy, 22 paths miss the good one in 1 search of 19. That would trade a failover for sessions that expire by themselves. Asking in smaller steps, and stopping while all that answer lose alike, might spare both.

**Test.** `TestLightStreamOnLossyPathsTakesFewNATSessions`, marked as a known bug.
