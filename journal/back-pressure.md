# Lateness that feeds itself

**Problem.** Every ping took two steps of its tunnel's driver. A hub that ran late drew searches, and each end's urgent probes started the other's. 5,000 peers that pinged once a second kept a hub and the lab's crowd saturated for as long as the run lasted.

**Decision.** An answered ping takes no step. A host measures how long control messages wait, at it and at its peers, and adds that to [the delay in its reports](busy-server.md).

## What each change gained

`lanelab crowd --peers 5000`, with two cores of a shared machine for the hub and two for the peers. Each row is one or two runs, and adds to the last.

| Change | Pinged, % of a core | A path dies: silent for over 3 s |
|---|---|---|
| Only the delay for busy peers | 152 | 445 |
| The delay for lateness | 50 to 61 | 164, 213 |
| The five below, together | 45, 53 | 0, and the longest silence was 2.0 s |

- The plane reports light data 20 ms late, in batches, and an exchange is settled with no step. The hub made 10,000 steps a second, and now makes none.
- A validation that was only late started a search for the path MTU: 20 long probes at the highest priority, 4,000 a second in all. It now takes a probe that is known to be lost.
- One end saw an exchange and the other did not, and searched for want of a report. Now a report of an exchange is answered, and a search carries the base's progress. A simulated failover fell from 48 datagrams to 19.
- An urgent probe is ignored if our own late reading explains it.
- The lag is a peak, and not a mean.

## What failed

| Attempt | Result |
|---|---|
| The lag as three times the mean wait | Prompt messages diluted it. A simulated hub that ran a third of the time had 780 control datagrams a second from 200 peers, and 1,100 before the third and fourth changes above. A peak alone had 860 |
| A late tick for a lone datagram | Its timeout came before the tick that would have seen the answer. Ticking first took that 860 to 310 |
| Progress in every search's probes | With seven paths lossy, 11 of 160 relayed pairs missed 3 s, against 4. Only after an exchange, it is 6 |
| The whole delay added to every round of a search | Flows to a host under a low cap stalled for 2.3 s. Only the part that is lateness is added |

A lone pair must not learn a lag, since its searches are cheap and its failovers should not wait. So each tunnel gives two samples of each kind a second, and one sample moves the figure by a 64th.

**At 10,000 peers the storm came back** on a quiet machine: in 1 run of 3 with a hub on two cores, and in all 3 on eight. A dead path then left 589 and 2,300 peers silent. The hub read its messages at once, and stepped its drivers 0.4 s late, which the lag did not count.
It now counts late steps too. One run of 10,000 on the four shared cores then had no lasting storm, and took 65% of a core, where the aim is 35.
A dead path left none silent for over 3 s, but the longest silence was 3.00 s, so there is no margin.

## 300 callers at a slow Nebula hub

`lanelab storm --peers 300 --hub-quota 0.1 --stock-hub`, on four cores, one run each. The aim is 1.2 times Nebulas' wait. See [the bug](bugs/callers-and-slow-hubs.md).

| Callers, and lighthouses | Median and last answer, s | Handshake messages, and tests, from each |
|---|---|---|
| Nebula | 2.0, 4.4 | 4.1, 0 |
| Laneway, with `--laneway-lighthouses` | 2.3, 6.0 | 3.5, 12 |
| Laneway, with Nebula's | 3.9, 7.4 | 11, 14 |

**The last answer misses the aim,** at 1.35 and 1.7 times. What is left in the second row is the tests of new tunnels.
Both Laneway rows had a trial in which, with Nebula lighthouses, a copy from the pool replaces the listen port's. Its two runs sent 8 and 11 messages, which showed no gain, so it was dropped.

## The driver

`lanes.driver` had grown to 143 methods. It now has 28, and eleven parts that share an `env` of 23. `join` shows which calls which. The simulated traffic of over 130 scenarios was the same before and after.
