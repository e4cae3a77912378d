# Stepping around a dead path to a stock peer

This design has been replaced: see [one path model for Nebula peers](stock-watch.md).

## The problem

With half the fleet on Nebula, three pairs in four have no lanes, and the 3 s promise covers them too. Stock gives
us little to work with. It sends no reports, and it takes 15 to 21 s to drop a silent tunnel, after which it handshakes
again on the same dead port pair. But it answers test requests, and it roams to the source of any packet that it accepts.
A new source port hashes onto another path in both directions, so one end can repair the tunnel alone.

TCP retries at about 0.2, 0.6, 1.4 and 3.0 s. Repair later than 1.4 s therefore breaks the promise for TCP.

## What we do (`internal/mesh/failover`, driven by `mesh/pilot.go`)

| Step | Rule |
|---|---|
| Watch | While data flows, and for 1 s after, an empty test request 150 ms after each reply. An idle tunnel sends none |
| Overdue | Another every 15 ms, so a move needs a dozen losses in a row |
| Patience | 200 ms, plus 3 × the slowest recent [delay](stock-stalls.md#1-loss-was-counted-as-delay), plus 100 ms while the peer is still heard; at most 1.8 s. At least 1.4 s for a lighthouse, which hands out the port it last saw |
| Search | [Knocks](stock-stalls.md#2-a-search-stranded-the-peer) from 4 pool ports. If none is answered, rounds of 1, 2, 4 … 64 pool ports, about 60 ms apart, each led by the old port. Data follows the round's last port |
| Doubt | From round 5 the peer itself is suspected: ask the lighthouse, and handshake beside the tunnel, by relay too |
| Return | Every 2.5 s, knock from the listen port (below). The gap doubles each time that port fails again |

Only a test reply counts as health. Hearing the peer's data says nothing about the outward path.

## Options tried

The figures below are from the first timers: a test every 250 ms, retries every 40 ms, and patience of 500 and 300 ms. `failover.md` says
why they were shortened. The rows of the first column are now 286, 417; 385, 521; 284, 401; 351, 680; 571, 777; 476, 669; and 944, 1422.

The table is from `failover_test.go`: a model of Nebula's roaming, with its 2 s refusal to roam back, 8 paths, and 100
seeds a row. Each cell is the median and worst outage in ms. The round trip is 2 ms unless stated.

| Dead paths, out and back | As built | Data stays on the old port until a reply | No pushing a refused port out of the peer's memory |
|---|---|---|---|
| 1, 1 | 676, 853 | 729, 853 | 676, 853 |
| 1, 0 | 986, 1103 | 1047, 1166 | 986, 1103 |
| 0, 1 | 660, 791 | 676, 917 | 660, 791 |
| 4, 4 | 738, 1100 | 777, 1038 | 739, 1303 |
| 7, 0 | 1159, 1403 | 1173, 1403 | 1159, 1403 |
| 0, 7 | 850, 1093 | 851, 1105 | 857, 1227 |
| 1, 1, 150 ms | 1119, 1614 | 1329, 1702 | 1119, 1614 |

Moving data with the search saves a round trip, which matters only on long paths. We expected the roam-back rule to be the
main hazard, and to cost 2 s whenever it struck. It costs about 200 ms in the worst seed, because the next round's ports
displace the refused one anyway.

Against the real 1.6.1, 1.9.5, 1.10.3 and 1.11.1 (`TestFailoverWithANebulaPeer`, one run each, on a loaded machine), the
longest UDP gap was 561 to 710 ms with the way back dead, and 860 to 1035 ms with the way there dead. TCP stalled for
0.65 to 1.55 s. The peer kept its one tunnel.

## What failed

- **Tests on a fixed period.** In the simulation, a periodic sender that overfilled a 50 ms queue caused 12 to 15 moves and
  roams a minute on a healthy path. The 40 ms retries had locked onto the sender's 10 ms period, and each one met the queue
  at its fullest. With jitter there were none.
- **Always flushing the peer's memory before returning to a port that answered.** The flush packets are roams too. A peer that
  takes only the first roam of a burst ended each round on the wrong port, and 2 seeds in 20 ran through the whole pool and
  stalled for over 1.5 s. Now the port is tried alone first.
- **Suspecting the peer at round 3.** Some searches that ended at round 4 or 5 also got a needless handshake.

## Going home without moving the peer

A real test request from the listen port would move the peer there even if nothing could come back, and the roam-back rule
would then keep it in the hole. We considered following it at once with packets from another port and the present one. On
paper, one data packet landing between them strands the peer instead, so that was not built.

The knock is a test request with an index that the peer does not have. Its answer, a recv_error, proves both directions and
moves nothing. A peer with `send_recv_error: never` does not answer, and its tunnel stays on the pool port until it ends.
That is harmless, as pool ports are bound at start and are the same on each run.

## First handshakes

Message 1 also leaves from 1, 3, 12, 48 and 64 pool ports at attempts 3 to 7, so a peer that answers within about 250 ms sees
none of it. With 7 paths of 8 dead, and each direction hashed by itself, one port pair in 64 works both ways, and 21 seeds of
200 missed 3 s. So a responder that keeps getting copies also replies from its own pool ports. Then none of 200 did.

4,000 seeds showed what 200 had not: 10 misses, and 32 beside eight dials to absent hosts. There were two causes.

| Change | Alone | Beside absent hosts |
|---|---|---|
| Rounds of 1, 3, 8, 32 and 84, and 4 replies to a copy | 10 | 32 |
| 8 replies to a copy | 8 | 14 |
| 4 replies, and each dial walks the pool by itself. Dials had shared a cursor, so one repeated its ports | 14 | 7 |
| Both | 9 | 1 |
| Both, and rounds of 1, 3, 12, 48 and 64 (kept) | 4 | 3 |

When the first copy to get through is in the last wide round, no later copy draws the extra replies. The new rounds make that rarer. Two of the four that remain
were not the handshake: the responder's own light flow took over 3 s to find the one live path.

## Limits

- Tests cannot find a path that drops only long packets. [The data's own losses do](long-timeouts.md#narrow-paths).
- If the pair is idle and stock speaks first on a path that is dead toward us, we hear nothing. [A roll call](roll-call.md) helps if other traffic finds that path.
- A stock peer behind a NAT or stateful firewall does not see our new port. The search then fails, and returns to the old one.
