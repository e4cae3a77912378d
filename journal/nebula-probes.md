# Labelled probes for Nebula

This replaces the trains and the gauge of [one path model for Nebula peers](stock-watch.md), whose account of what Nebula answers still holds. The code is `internal/compat`.
Its search and trial have since moved into [the one manager](one-manager.md).

## The problem

A test's reply had no label, so `compat` counted replies in trains and had its own rules for a dead, lossy or narrow path. Each excuse for congestion that was added let a sick path stay, and
each rule that left sick paths moved healthy tunnels under load. The simulation had no case with TCP that filled the path, and showed neither. With those cases added, all of this failed at once.

| Simulated case | Before | After |
|---|---|---|
| 16 transfers from Nebula on 20 Mbit/s with a 30 ms queue, and no fault | Moves in 8 seeds of 8 | None in 20 |
| The path loses 30% both ways, twelve times running: not left in 3 s | 45 of 96 | 0 of 240, with a median of 0.7 s |
| The same, only on the way back | 50 of 96 | 0 of 240 |
| The same, only on the way there | 86 of 96 | 2 of 240, with a median of 1.4 s |
| A transfer stalls for over 3 s in those three | 148 of 288 | 31 of 720 |
| The path dies, and a transfer stalls for over 3 s | 12 of 720 | 20 of 720 |
| 100 clients pull from a Nebula whose one queue drops most tests: moves in 15 s | About 200 | 3 to 13 |
| 100 Nebulas pull from such a Laneway | About 60 | 0 to 4 |
| A Nebula hub pauses for 3 s: tests and knocks from each pinging peer | 160 | 33 |
| 300 peers call a slow Nebula hub: the same | About 190 | 41 |

On real daemons, with Nebula 1.11.1 sending 16 CUBIC transfers, on a shared machine. Each is three runs of twelve faults.

| | `805f6e7` | Now |
|---|---|---|
| No fault: moves in a minute, and the longest stall | 8, 0.82 s | 0, 0.85 s |
| 30% loss: not left in 3 s | 9 of 36 | 0 of 36. The slowest took 1.3 s |
| Its longest stall in each run | 13, 19 and 36 s | 2.1, 2.2 and 3.8 s |
| A dead path: the longest stall in each run | 2.0, 2.0 and 2.3 s | 2.4, 3.8 and 4.2 s |

## The design

Nebula 1.6.1 to 1.11.1 answer a test of up to 8 bytes with a reply of the same length, which `TestEveryNebulaEchoesATestsLabel` shows for six releases. So the length is a label.
`wire.Label` has no longer body, and the plane cuts any request to that length, since 17 bytes crash 1.10 and older.

| Label | Use |
|---|---|
| 0 | Whatever needs no match: liveness, `ping`, and tests on other paths, whose answer is known by its port |
| 1 to 5 | Tests of the path in use. Each is a probe in `path.Probes`, and is timed |
| 6 | The same, when none of those is free. Its answer shows only that the path works |
| 7 and 8 | [Drains](stock-order.md#draining-by-evidence), in turn |

`path.Path` then gives all three verdicts, as it does for lanes. A move toward Nebula costs more, which is the one parameter `Caution`. What is left in `compat` is when to probe,
what the counter's gaps suggest, and the trial: **a path is left only for one that does better at the same time.** That is what keeps an overloaded peer's tunnels in place.

## Each mechanism alone

Each row is the simulation with one thing taken out, on 3 to 30 seeds.

| Mechanism | Case | With | Without |
|---|---|---|---|
| The trial must show a better path | The overloaded servers: mean moves | 3 | 111 |
| Twice the evidence | A saturated path, and 1% loss for 5 minutes | 1 seed of 100 moves, at 1% | 8 of 20 |
| A queue that the tunnel fills excuses loss | TCP or UDP that saturates the path | None of 12 moves | 10 |
| Loss in the other direction voids that | 30% loss of the acknowledgements | Left in 0.4 s on the way back, and 1.4 s on the way there | Never |
| The first data draws a test, before it has built a queue | 16 transfers from Nebula that start at once | No seed of 30 moves | 3 |
| Light traffic searches narrowly | The paused hub; the slow hub | 33; 41 | 145; 134 |
| Knocks get 500 ms before tests go to other paths | The overloaded servers: mean moves | 3 | 7 |

A test that is lost while the way back is full says nothing of where. But Nebula seals each reply with its next counter, so five tests leave together: if two replies have adjacent
counters and a test lay between them, that one never arrived.

## What went wrong

- **Excusing as much loss as the data shows.** The transfers lost 7% in the full queue, and the tests 30%. Data comes when an acknowledgement has made room for it, and a probe at any time. The excuse is all or nothing.
- **Using a label again while its test was out.** Behind an 800 ms queue, old replies matched new tests, the round trip read 40 ms, and the tunnel moved 20 times a minute. Hence the label that cannot be timed.
- **Then never freeing one.** Five lost tests kept the watch on that label for 5 s, blind to loss. An untimed reply now frees whatever is older than the round trip.
- **Tests on other paths as soon as knocks went unanswered.** An overloaded peer roamed to them and refused to come back, so the search itself silenced the path in use.
- **Taking lost acknowledgements for a narrow way back.** With 500 real Nebulas pulling from a hub on two cores, half their datagrams went missing behind a queue of a second, and no test or knock did.
  That is the very sign of a narrow path, and 480 to 570 tunnels moved. The simulated server drops all types alike, and never showed it. Ignoring such loss behind 50 ms of queue, unless long datagrams came lately, gave 0 and 40 moves.
  Ignoring it for 2 s more, and counting one loss a reading while we send the bulk, gave none in three runs. Those two were measured only together, on a shared machine.
- **Testing as soon as bulk data paused.** It left a dead way back in 260 ms and not 320, but changed no stall (12 of 480 against 14), and was deleted.
- **Expected to shrink, and did not.** The trains and the gauge went, but the trial, the labels and the evidence by direction came, and the package grew from 1,225 lines to 1,324.
  Most of it was never the verdicts. It is the economy of tests on light traffic, peers that answer no knock, and the roam-back rule, and a test holds each.

## Limits

[A later entry](checks/nebula-in-chaos.md) narrows the excuse of a full queue, and covers TCP toward Nebula.

- **TCP still stalls for over 3 s after 2 to 3% of dead paths, and 4% of lossy ones.** The tunnel has moved within 0.4 and 1 s, but the transfers refill the new path's queue at once, and it takes a lone retry three times running.
  With no jitter the simulation has such stalls between two Nebulas with no fault, in 7 periods of 72. Nothing transparent is known that helps a Nebula sender. The dead path may be a little worse than before. On 50 seeds it stalled after 48 faults of 1,800, against 31.
  Without the return to the listen port, which the old code had usually given up after a needless move, it was 35.
- When both directions are full, loss that leaves them full is not found.
- Light traffic gets past seven dead paths of eight within 1.4 s in only about 70% of cases, by calculation, unless the host has lately seen a path fail.
