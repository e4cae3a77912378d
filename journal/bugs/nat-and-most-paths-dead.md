# Open: light traffic into a NAT is slow to find the last paths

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

**Test.** `TestLightStreamIntoANATFindsTheLastPath`, an expected failure.
