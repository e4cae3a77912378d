# Light or new traffic into a NAT never left one dead path

**Found by** a tester (a model): `record-nat-download-stalls`, also with `--idle`, `--both` and `--respond`.

**How it showed.** A server sent 20 datagrams a second to a client behind a NAT, and their path died. Nothing arrived for 40 s of 40, though seven paths of eight worked.

**Cause.** With no lanes, the NAT has one session. Only the client can open another, and it had no data out, so it suspected nothing. The server's Punch needs a path to the client.
The lighthouse did pass the server's query on, but the client answered with one byte on the same dead pair of ports.

**Fix** (`candidates/listener.go`). Two signs make the client send one probe that is awaited as data is. Its answer comes by the dead path, so a search follows, and each probe of that opens a session.
- A lighthouse's punch notice names a peer that has a tunnel, and that has been silent for 250 ms. This covers a path that died while the pair was idle.
- A stream that has lasted 1.3 s stops for as long. This needs no lighthouse, whose own path into the NAT may have died too. It also ends the lanes of a sender that was killed (`lanes-dead-sender-keeps-lanes-open`).

A sender whose search is overdue and wholly unanswered tries each path that the peer probes on at once, as its next round may be 1.3 s away. Between two NATs no search from the pool gets through,
so a host that has had a notice sends a Punch although nothing answers: its own direction may work.

**Cost.** One probe and its echo at the end of each stream, and at most one a second for a peer's queries. Both are paid from the budget. At first a receiver whose sender had gone also dropped the tunnel after 11 s, which was [a bug of its own](receiver-drops-a-paused-sender.md).

**Wrong guess.** Newly opened paths were at first tried whenever the last round had brought nothing. An overloaded server then moved lanes for no fault: `TestOverloadedServerIsNoFault` failed on 12 seeds of 15.
We suspected the base's taking of lanes' paths, and found the cause by turning each change off.

**Tests.** `TestLightStreamIntoANATLeavesADeadPath`, `TestIdlePathIntoANATIsLeftWithTheLighthousesHelp` and `TestLightTrafficBetweenTwoNATsLeavesADeadPath`. Each failed on every seed before.
At one datagram a second, 1 run of 400 still loses two in a row.

**Found next, by random waves.** `TestShelteredPairsOutliveRandomWaves` kills five paths of eight in waves, under heavy, light, one-way and idle traffic. It failed 22 of 600 runs behind a NAT, for three more causes.

| Cause | Fix | Failures left |
|---|---|---|
| A path was tried at once only if it was new. One whose session had expired, and that the client had just opened again, waited among up to 96 others | Any path that a probe comes on is tried | 6 |
| A client that hears nothing takes the *server* for sheltered, and spent three quarters of each round on the few paths that it had learnt | An unanswered search repeats no path in its wide rounds | 1 |
| When a spare first answered, the probes that the NAT had kept out were judged lost, and it was held down as lossy | Those count as an outage (`TestProbesLostBeforeAnythingAnsweredDoNotMakeASpareLossy`) | Not measured apart |

**What is left.** [Most paths dead](nat-and-most-paths-dead.md), and [no way to ask](nat-with-no-way-to-ask.md).
