# Paths into a NAT: early, by need, and bounded

## The problem

Downloads into a NAT got 0.4 of the rate with no NAT over their first 10 s, and yet a host with four of them held about 47 sessions, where a cloud gateway may allow 64.
Too few paths came early, and too many in the end. Both had one cause: no host knew that there was a NAT.

- The sender learnt of one by losing probes, and asked for paths only once the scheduler had 160 ms of proof that there were many queues. Until then, eight transfers chose among the nine paths that the receiver's own lanes had opened, which reach 5.6 routes of 8.
- A Punch asked for *more*: two new sessions for each port, whenever it came. So every repeat and every false alarm added some.
- It named the ports whose probes had just been lost, so the paths that it opened began with losses on their record.

## The decision

1. **A Hello says where it sees the peer**, as STUN does, and what kind of NAT its sender has therefore found itself behind.
2. **A request states a total** (`wire.OpenPaths`). Both ends take ports from the start of a fixed order, so a repeat costs nothing. It leaves with the first probe train, names ports that no search has used, and what it opens is validated at once.
3. **The total follows the transfers**: 4.5 paths each on trust, up to 36, and 7 each once the queues are proved to be many. Four of the 7 go to the sender's listen port, which is all that a firewall there may admit.
4. **A host-wide ration** of 48 applies where the NAT changes ports.

With *n* paths, a given route of 8 is missed with a chance of (7/8)^n.

| Paths | 9 | 18 | 28 | 32 | 48 | 56 |
|---|---|---|---|---|---|---|
| Capacity missed, on average | 30% | 9% | 2.4% | 1.4% | 0.16% | 0.06% |
| Some route is missed | 99% | 57% | 18% | 11% | 1.3% | 0.45% |

## Figures

Real daemons on a quiet 32-core EPYC, alternating with da8302b, with the cases side by side. Ranges are of 3 or 6 runs. The new build also has windows on by default.

| Case | da8302b | Now | Goal |
|---|---|---|---|
| `nat-download`, % of no NAT | 38 to 49 | 97.6 to 99.7 | 95 |
| `nat-gateway`, % of capacity | 75 to 94 | 100 to 101 | 90 |
| `nat-sessions`: in all, and to one port | 45 to 48, 31 to 36 | 32, 16 | 32, 16 |
| `nat-sessions-light` | 5, 4 | 5, 4 | 2: **missed** |
| `nat-start`, p50 and worst, ms | 171 to 436, 468 | 209 to 258, 512 | 400 |

By itself, with windows off, this change gave `nat-download` 97.6% and `nat-gateway` 79%, in one run each on three shared cores. So the first gain is this one's, and the second probably the windows'.

The script that first showed the slow start wants 70% of the paths. It was run only on an overloaded machine, and failed there with 41 to 59%. So did its control, with every port forwarded: 52 and 53%, and 44 and 49% with da8302b.
With da8302b at either end, lanes form, but downloads still start slowly: 24 and 27% over 5 s, against 56%, in one run each on that machine.

## Where the budget and the 3 s pull apart

**Light traffic** takes one session to its peer. The other four go to the lighthouse: its tunnel, and three spares by which it can tell an idle host that its path is dead.
With one spare, 1 such fault in 64 would find both of those on the dead route too, in place of 1 in 4,096. So the four ways in stay, and lighthouses now share them: with two, each takes 2.

**An outage** has no ration. A search that is only for a better path stops at 36.
Sessions that nothing answers were not counted as cheaper. Linux keeps them 30 s, which is also how long the ledger counts an idle one.

`TestOneWayFlowsIntoANATOutliveWavesOfDeadPaths` kills six paths of eight at once. These counts differ by no more than chance.

| | Over 3 s, of 500 |
|---|---|
| Before | 2 |
| With the bound | 5 |
| And 16 more paths in the receiver's last wide round | The same 5 |
| And the sender's wide rounds repeat the peer's paths | 4 |

## Wrong guesses, and options not taken

- **Those misses were put down to too few ports.** More changed nothing. A trace showed the sender spending 26 of its 42 probes on its own pool, which the NAT keeps out. The two paths that worked had been tried in the first round, whose probes are not Urgent, and were never tried again.
  Its trains meanwhile kept the receiver from noticing any silence. The 16 were kept for the other trace, in which every open path was dead.
- **Trying the newest of the peer's paths first** put an idle base on one that nobody kept open. The old order had passed that test only because both ends happened to pick the same port. The host behind the NAT now keeps open whichever path the peer's Reports come by.
- **A burst of four requests** was too few. Transfers turn heavy one by one, so the fifth and largest was dropped, and downloads from behind a firewall got 30 paths in place of 48.
- **A ration for every NAT** was rejected by reading. It would hold a container, or a server with a one-to-one cloud address, to 48 paths for all its peers. A gateway that rations has to hand out its own ports.
- **A ration with no floor** would leave a second server with no lanes for 30 s. So each busy peer may have 15 beyond it, and a host with several can still fill a NAT of 64. Its tunnels then go on, but a new one may have to wait.

## Left

Between two NATs, the receiver's first round still goes to the sender's listen port, in vain: four downloads take 38 to 40 sessions there.
The set of paths passes from tunnel to tunnel (`Set.Succeed`), and does not yet belong to the peer. A `path.Path` holds the state of one tunnel's probes.
