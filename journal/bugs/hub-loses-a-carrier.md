# A few of a hub's hundreds of tunnels were slow to move when all failed at once

**Found by** a tester, a model. Script: `core3-hub-loses-carrier`. Promises B4 and H3.

**How it shows.** A hub sends two datagrams a second to each of 400 Laneway peers, and the first of its two links loses its carrier. In the tester's run, 14 flows stalled for over 3 s,
the longest for 9.5 s or more. In three later runs the longest stalls were 1.5, 3.8 and 1.8 s, with three flows over 3 s in the second. If the link dies silently, none passes 1.5 s.

**Cause.** Probably the probe budget, on which all the searches draw at once. It was not traced on real daemons. The simulation has no carriers, so it kills paths under flows that keep step:

| Peers | Dead paths of 8 | Change | Flows that stall for over 3 s |
|---|---|---|---|
| 400 | 4, 5 or 6 | None | 0 |
| 900 | 4 | None | 0 |
| 900 | 6 | None | 13 |
| 900 | 6 | Validation always has the first claim on the budget | 17 |
| 900 | 6 | A budget 1,024 times as deep | 0 |

The last is no fix, since the budget is what keeps probes from adding to an overload.

**Mended in part.** A round that the budget refused still counted, so a search could use up its wide rounds with next to nothing sent, and then try two ports in 1.3 s.
For its first 2.1 s, such a round now waits for the budget. With six paths dead, two seeds went from 18 and 13 late flows to none, and the longest stall from 5.5 s to 1.5.
Making the narrow rounds wait too gained nothing, nor did waiting in searches for Nebula peers.

The script, with 300 peers, then stalled for 1.0 s at most. It was not run with 400, and the earlier build's run with 300 did not finish, so no gain is shown on real daemons.

**Cost.** While the budget is spent, a silent peer is looked for at other addresses up to 2 s later.

**With seven paths dead,** too few probes were answered to pay for the rest, and about 600 flows of 900 were still late. The budget took that silence for an overload, though tunnels were failing over all the while, which no overload causes.
So one tunnel's failover now counts for the others. These are of 600 flows, on one seed:

| Change | Flows that stall for over 3 s |
|---|---|
| Each failover refills the reserves by two whole searches (`Budget.FailedOver`) | 1 |
| By four | 1 |
| And for 10 s after a dead path is found, searches try 126 ports, not 42 | 0, and on seven more seeds |

The wrong guess was that the last flow still lacked budget. With 600 searches, 42 ports miss the one path about twice by chance. The script was not run again on real daemons.

**Tests.** `TestHubMovesACrowdThatFailsAtOnce` and `TestHubMovesACrowdToTheLastPath`.
