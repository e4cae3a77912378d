# Reviewing the ration and the chase

A model that wrote none of the code read `git diff 11d9c16 aa798e7`, and ran scratch tests on it. This page describes that code. Later commits may have fixed what it finds.

## Defects

| Severity | Defect | Shown by |
|---|---|---|
| High | After one failed handshake, or beside six absent hosts, each retry leaves from one pool port, and every dial starts again at the first. Some pairs then never meet | Simulation |
| High | A queue that has drained still narrows the search. A link's `lagging` cannot fade while it awaits an answer, and a stock watch's `slowest` takes about 20 s | Simulation |
| Medium | A TCP packet that waited for a tunnel leaves a tail, which its flow does not replace if it was busy just before. A stock peer is then sent copies after a later packet | A plane test: counter 3 followed counter 4, five times |
| Medium | A merge moved the `Overdue` check from `pilot.step` to `pilot.adopt`, where it is never true. Silent stock peers do not count toward a crowd | Reading, and the commit before the merge |

Each figure is the seeds, of 40, in which a flow of 50 packets a second between Laneway hosts stalled for over 3 s. The trial patch keeps one
port cursor for all dials, spares a repeated dial unless more than five are pending, and halves a lagging round trip at each prompt answer.

| Scenario | Dead paths, of 8 | `11d9c16` | `aa798e7` | Trial patch |
|---|---|---|---|---|
| The peer returns after 10 to 17 s | 4 | 0 | 6, the worst over 60 s | 0 |
| | 7 | 8 | 39, most over 60 s | 7 |
| First contact, while six absent hosts are dialled | 4 | 0 | 3 | 5 |
| | 7 | 0 | 39 | 38 |
| Paths die 1 s after the round trip has risen to 2 s and fallen again | 1 | 0 | 5 | 0 |
| | 4 | 0 | 22 | 0 |
| | 7 | 16 | 36 | 2 |

Narrowing a dial only once answers have come late brings both rows of first contact to 0. Its cost in a storm was not measured.

Reading found no nonce used twice, packet delivered twice, lock cycle, spinning timer or orphan, and no way for a stranger to change a lane's health.
`plane`, `order` and `daemon` pass under the race detector. A keep-alive goes only to the tail's own peer. It skips the outbound firewall, as `SECURITY.md` says.

## Changed tests

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The plane's nonce check compares tags | Yes: an identical copy reuses nothing | Yes for nonces, and one test no longer clears the record. It no longer flags a needless copy, which `TestHealthyFlowsAreNotCopied` now does for keystrokes |
| No long-timeout excuse between Laneway hosts | It was lenient | Stricter |
| Two e2e tests at once on 2 cores, not three | Yes: it failed on `11d9c16` too, by its author's runs | The limits are the same, with less competing load. Machines with 3 cores or more are unchanged |
| `TestHealthyLanesStayUp` waits for both ends to agree on a tunnel | Yes: crossed handshakes are no failure | Nearly: a change of tunnel during that wait is not seen. The wait also passes while neither end has a tunnel, so the flake may remain |
| `TestNebulaPeerIsAskedAgainForALostAnswer` first hears an ACK | Yes: it wanted a keep-alive for a connection never opened | Yes, and `TestStrayPacketDrawsNoKeepAlive` holds the other side |
| Lab pings have a socket filter | No, but wasteful | The same verdicts. The drill's machines have less load, so drills before and after do not compare |
| Chaos reads drop counters ten times a second | No | No verdict reads them. It adds a little load, and a failed read ends the run |
| `withSlowTCP`, `chaos.Diary`, `sim.Machine`, and the rigs in `control_test.go`, `failover_test.go` and `open_test.go`, none of them on the authors' list | No | Yes: refactoring, or unused by the old cases |

`scripts/` and `.ci/` did not change. The new `TestFailoverBesideSilentPeers` covers tunnels that are up, and no test covered a dial in a crowd.

## Fuzzing

`FuzzParse` reaches `ParseSegment`, `EchoesTimestamp` and `AppendKeepAlive`, and `FuzzLanePayloads` reaches `Joiner.LastSegment`. Nothing fuzzed
the chase, which unseals and parses its own tails, so `FuzzChase` was added. It found nothing in 60,000 runs.

## Departures from the style guide

- "Overloaded" has many overlapping names: `Crowded`, `Frugal`, `Queued`, `lagging`, `thrifty`, `fruitless` and `again`. Both high defects are in how these end.
- `Share.Silent`, `link.silent` and `link.yield` read as questions, but change state. An urgent probe that has just arrived marks its sender as silent.
- `chasers.try` decides on copies, keep-alives, the sign of a narrow path and its next turn. Its jitter is an unnamed hash.
- `longQueue` is declared in both `lanes` and `failover`, and `longPath` has two values.
- `lanes` imports `mesh/ration`, as it does `mesh/timer`, though `mesh` imports `lanes`. Both would sit better beside them.
