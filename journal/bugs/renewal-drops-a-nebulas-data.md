# A renewed tunnel passed a Nebula's data on the old one, which was then dropped

**Found by** the `audit` tester, a model. The network dropped and reordered nothing.

| Script | Lost | Cause | Fix |
|---|---|---|---|
| `audit-renewal-drops-relayed-nebulas-data` | 3,940 datagrams in 22 renewals | After its hop's renewal, the old tunnel's data waited at a gap in Nebula's counter. The new tunnel took the top rank meanwhile | A new tunnel's data waits while the top one's does, for 1 s at most |
| `audit-renewal-by-a-nearer-relay-loses` | 80 | The new tunnel began on a nearer relay. Only a change from a relay to a direct path waited for what was in flight | Any change of way waits, between direct paths too |

The first script then lost none. The second still lost 2 datagrams, in 2 runs of 6.

**Cause of that,** by reading. They had come before the handshake's reply was read. Such data was dropped if the old tunnel had brought any since, with no allowance for the nearer relay's lead.
It now has the allowance that later data has: `TestDataThatOvertakesItsHandshakeByAQuickerWayFollowsTheOldTunnels`. In 18 runs we then dropped none.
One of those lost 4 from a 1.10.3, which no counter of the receiver's had. Nebula drops its own packets for a moment as it answers a relayed handshake, but that was not traced.

**Not taken.** To release the old tunnel's data at once. The gap may be data that is still on the old hop.

**Tried.** A wait of 100 ms for any direct path, which `TestNebulaRefusesWhatATunnelMadeAfterACloseOvertakes` refused. It is now that path's round trip.

**Cost.** A new tunnel's first data from a Nebula is delayed by that wait. After a relay it is 100 ms and two of the hop's round trips.

**Tests.** `TestANewTunnelWaitsForTheOldOnesDataAtAGap` and `TestANewTunnelOnAQuickerWayWaitsForTheOldOnesData`, in `internal/plane`.
