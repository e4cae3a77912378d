# Leaves are cut from `plane`, and its pipeline stays whole

**Problem.** At e3a2b90a `plane` had 11,100 lines. 71 of its 74 files formed one cycle of references, and `Tunnel` had 116 methods in 33 files. Trains, trunks, classes and carriers all had to change it.

**Not chosen: in, out and session as three packages.** The other files use 251 private names of the session's, so nearly all would be exported and the cycle would only move.

**Chosen.** State that can be judged without a `Tunnel` moves below `plane`, as concrete types. Where a leaf must hand back a leg, a queue or an entry, that is a type parameter.

| Package | Has | Is given | Answers |
|---|---|---|---|
| `seal`, `index` | Keys and their derivation, the buffers of both directions, the table of sessions | | |
| `single` | A Nebula peer's pacer, move and intake | A sealed batch | Sends, holds or drops it |
| `hop` | A relay entry's order, hold and inner tunnel | A frame | Late, wait or pass |
| `gate` | The packets that wait for a tunnel | The gate's state, in each call | Which may leave |
| `tail` | Each post-idle flow's last segment | A batch, or a choice | Which go again |
| `ranking` | The order of a peer's epochs or tunnels | An arrival | A rank, or a time to wait for |
| `withhold` | Late retries and window updates | A packet, and its flow's route | Keep it, or send these first |
| `early` | Data that has come before its handshake's reply is read | A datagram | What it has dropped for room |
| `fragment`, `ecn` | A fragment's flow, and a lane's marks | A packet | Its flow, or its field |

`Tunnel.Lanes()` and `Tunnel.Nebula()` then took 42 methods. They embed the `Tunnel`, so they cost nothing and hide nothing. They say whom a method serves.
`plane` was left with about 9,100 lines, and `Tunnel` with 66 methods.

## Checks

`scripts/same-traffic` ran against e3a2b90a three times: after `seal` and `index`, after the next three leaves, and after the rest. All of some 2,800 scenarios sent the same bytes at the same times, but one.
`TestUpgradesAtRandomInAMixedFleet` has another digest in each of six runs of e3a2b90a itself, with the same number of datagrams, so it shows nothing. That was the order of a map, in which flows sent their markers as an upgrade began. They now go oldest first, and three runs agree.

`early` and some smaller parts had a fourth run, against their parent. `withhold` was compared in the 131 scenarios of outages, windows, retries, gateways and pauses, which were all equal.

`BenchmarkCarry` takes one read from one plane's device to another's. In seven runs of each in turn, on a busy VM, it showed no change:

| | e3a2b90a | With the leaves and views |
|---|---|---|
| A small packet, µs | 1.56 (1.34–1.94) | 1.43 (1.28–1.71) |
| 60 kB, µs | 50.1 (40.8–53.0) | 44.7 (39.3–52.0) |

## Wrong guesses

- **A Nebula's state was to be one `single.Peer`, nil for a Laneway.** A responder does not know which it has until the first sealed packet, and a peer outlives a change of software. So each part stays a field with a ready zero value.
- **Ranking was to go in there too.** It also orders a Laneway's epochs, so it is a package of its own.
- **A leaf was only to return verdicts.** The pacer, the tails and a hold keep order by sending under their lock, so those take a sink or a function.
- **The move's five booleans** had two independent parts: three states of the hold, and four of the drain. `forced` could be left over from an earlier move when a drain began, which now cannot be expressed.
- Most of `plane`'s tests drive two whole planes, and so stayed. Those of keys, buffers and the index moved.
