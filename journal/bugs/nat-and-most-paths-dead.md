# Open: light traffic into a NAT is slow to find the last paths

> **Open: traffic stays down.** With most paths dead, a NAT can hold any host on one. Raise `lanes.nat.sessions`.

**Found by** `TestShelteredPairsOutliveRandomWaves`, while [light traffic into a NAT](light-traffic-into-a-nat.md) was mended.

**How it shows.** If each direction hashes apart, a light stream to a host behind a NAT outlasts 3 s in 90 runs of 200 with seven paths of eight dead. With five dead it was 1 of 600. A later round or a new handshake then finds a way.

A relayed pair behind two such NATs needs both hops. Under a steady stream, with seven paths dead, 47 of 120 runs were still stalled after about 30 s. With five dead none of 120 took over 3 s.

**Cause.** Only the client opens paths, and the server learns of one only if the client's direction works. So one port in 64 will do. A client that hears nothing tries 42.

**Tried.** Three causes of wasted probes are mended. The rest is arithmetic: all 128 ports would still miss one time in seven.

| Wider searches, in the simulation | Over 3 s, of 80 | Why it was not kept |
|---|---|---|
| None | 37 | |
| 126 ports whenever a stream stops | 11 | A server that pauses for 4 s costs each client 118 sessions and 129 datagrams, against 43 and 54. For 900 clients behind one NAT, that is more ports than it has |
| The same, only once a lighthouse that still works has said that the server seeks us | 11 | A pause costs no more. But by reading, a cut between two sites that both reach the lighthouse would cost as much |

A Hello now [names 16 of the client's ports](two-nats-dead-both-ways.md). Behind a NAT that keeps ports, the misses went from 46 of 100 to 40, which may be chance. Behind one that does not, they stay at 44.

The last row has since been built, for a host that knows that it is behind a NAT: a tunnel [outranks the budget of sessions](../nat-sessions.md). The test has no lighthouse, so it does not show that.
The server also tries the 16 ports as soon as the client says that it hears nothing, and not at its next round. Misses behind a NAT that keeps ports went from 11 of 60 to 8, which may be chance. Behind one that does not they stay at 24.
There 99% would take 290 sessions, which no rationed gateway has.

## Mended where the NAT keeps ports, or has room

"The rest is arithmetic" was wrong for a NAT that keeps ports. The two directions need not share a session, if the server knows which ports the client has opened.

1. **A Hello names 40 ports from behind such a NAT**, and not 16. The client had opened them all along, so this takes no more sessions. da8302b tries the first 16.
2. **A named port that answers is remembered.** The client's first answer can also report old data, which ends the server's search as a false alarm. The next search did not know the path. The new test found this, and it took the misses below from 8 to 4.
3. **Behind a NAT that changes ports, the last two wide rounds each add up to 176 paths**, as far as `lanes.nat.sessions` exceeds 48. A quarter lead to the peer's listen port, and the rest to the ports that its Hello names, as a pool has only 128.

These are stalls of over 3 s in 200 simulated runs, with those of over 30 s in brackets. Seven links of eight die, each direction hashes apart, and the stream has 20 datagrams a second, or 500 in the last row.

| Stream | Keeps ports: before | Now | Random ports: before, and now by default | With 1,024 sessions |
|---|---|---|---|---|
| Into the NAT, no lighthouse | 14 (14) | 1 (1) | 58 (58) | 0 |
| Into the NAT | 13 (2) | 0 | 80 (47) | 2 (0) |
| Out of it | 6 (0) | 0 | 64 (17) | 0 |
| Relayed, between two | 28 (19) | 3 (1) | 99 (65) | 0 |
| The same, heavy | 13 (10) | 0 | 19 (12) | 1 (1) |

With 1,024, a host held at most 393 sessions for one tunnel, and 631 in all. If the peer's firewall admits only `listen.port`, 128 paths are all there are, and by arithmetic one search in seven still misses.

**The default stays at 48.** A client cannot tell this fault from a server's pause. If 900 clients behind one address each took 390 sessions for that, they would need five times the ports that it has.

**Why a miss lasts.** A receiver whose search has ended sends only on its old path. A sender dials from the same ports each time, which keeps their sessions, and so their routes: one sent 246 handshakes in 15 s, and none by a new session.
Two new sessions a second from the receiver took the first row's stalls of over 100 s from 58 to 20, and those of over 30 s to 53. It did nothing for relayed pairs, and spends the whole ration on a peer that has gone, so it was at first not kept.

**It is now kept,** as a stream that never resumes is worse than a ration that is spent for some minutes (`Redraw`). The probes are echoed, and go round the pool, so they also help behind a NAT that keeps ports.
With random ports, stalls of over 100 s fell from 55 of 100 to 17, and with a lighthouse from 31 to 14. The median with no lighthouse is 37 s, since the first search's sessions must expire before any more are opened.
A sender behind such a NAT is as before: 9 of 100 stall for over 100 s. Its dials go round the pool too quickly for any session to expire.

**Tests.** `TestReceiverBehindANATGoesOnAfterItsSearchHasMissed`, `TestServerTriesAllThePortsOfASearchFromANATThatKeepsThem` and `TestSearchIsWiderWhereTheNATHasRoom` failed before. `TestLightStreamIntoANATFindsTheLastPath` is still an expected failure.
