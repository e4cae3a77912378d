# A light stream on a lossy network took many of a NAT's sessions

**Found by** a tester (a model): `verify4-light-stream-on-lossy-network-fills-nat`. Release b7a7fb0 has it too.

**How it shows.** Every path loses 3 to 5%, and a server sends 20 datagrams a second to a client behind a NAT. Within 35 s the client holds about 160 sessions, where it needs one. The simulation gives 162 to 201.

**Cause**, traced in the simulation. Sooner or later the path is judged to have failed. A lossy path is left only for one that answers 37 probes in a row, which few do here, so the search lasts.
After 0.6 s `openForSearch` asks the peer to open 48 ports, twice, and it opens two sessions for each.

**Tried**, in the simulation: a search for a path that is only lossy keeps to the session limit, and asks for fewer ports. The last column has seven paths of eight lose 30%.

| It asks until this many paths answer | Runs with over 40 sessions | Streams still on a lossy path after 6 and 12 s |
|---|---|---|
| All, as now | 92% | 32%, 14% |
| 1 | 0% | 65%, 53% |
| 8 | 3% | 46%, 28% |
| 8, or all once the paths tried lose over 15% | 11% | 41%, 17% |
| 16, likewise | 19% | 40%, 13% |

None was kept. Each slows a failover, to save sessions that expire by themselves.

**Fix.** A request [states a total](../nat-sessions.md), so repeated searches reuse the same 36 paths. Only an outage, or loss of over 15%, asks for more.

| Heavy loss is judged by | Runs with over 40 sessions, of 150 |
|---|---|
| Nothing: before | About 130 |
| The link's probes | 10 |
| The same, with few probes from our pool, which the NAT keeps out | 4 |
| The probes, and the lanes' data too | 0 |

At 5% loss the link's record showed 37%. A probe that was kept out counted against its path once that had been opened, and one lost Report probably took many echoes with it.

**Test.** `TestLightStreamOnLossyPathsTakesFewNATSessions` showed the bug on 52 seeds of 60.
