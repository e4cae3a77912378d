# Clients must not make a slow server slower

This follows [one model for paths](path-model.md), which had deleted the guards of [overload](overload.md) along with their tests.

## The problem

The drill failed with hundreds of pairs that never met. `lanelab storm` had passed, as its hub had four whole cores. With the hub in a cgroup at 10% of a core, 300 peers took 14.6 s to meet it
and sent 258 handshake messages each, where Nebulas take 3.5 to 4.5 s and send 4. A hub that stopped for 3 s was sent 171 datagrams by each peer, and all rebuilt their tunnels.

The budget could not help. It is for one host, and each of a server's clients stays within its own.

The cases went in first: `--hub-quota`, `--silent` and the events `pause` and `pull` in the lab, and `overload_crowd_test.go` in the simulation, which gave the lab's figures nearly exactly (161 messages each).
A capture at the hub, split by type and half second, found every cause below. Profiles found none: key exchanges were 14% of the hub's time, and the rest was system calls.

## The rule

Silence on every path is the peer's. More is sent only on evidence about that same peer: it answered on another path, or said that it hears nothing.
Seven dead paths of eight are just as silent, and must be passed within 3 s. So some speculation stays, as late and as little as that allows.

| Change | What it gained by itself |
|---|---|
| A dial's wide rounds come at 2.1 and 2.8 s, with 64 ports in all, not 128 from 0.3 s | With 42 ports, 7 dead paths of 8 beat 1.5 to 3% of 600 seeds. With 64, 1 of 1,200. It had been none of 400 |
| A Laneway responder says "later", as a recv_error with the initiator's index | Simulation, with the later rounds, the kept message and the lanes' wait: 161 messages each to 12, and 16 s to 4.6, of which 4.5 is key exchanges |
| It says so at once behind a long queue, and not only to a copy | A hub that read the message and its copies in one batch never said it: 5 runs of 9 had 40 to 118 messages each |
| A dial goes wide only if no lighthouse answers, or a path has lately been found dead | Nebula cannot say "later". With its tunnels' tests off, 9.9 s and 52 messages with the wide rounds, and 6.2 s and 10 without |
| A dial that times out hands its message 1 to the next | One key exchange for a wait of 8 s, not two |
| At most four copies of a message wait in the inbox | With the rows above, 58,877 overflows to none. Not measured alone |
| A host with over 16 silent dials sends none a wide round | At most 20 copies to the last of 40, not 150 |
| Lanes that no flow waits for are probed for once they are open | 25 kB of probes for each peer no longer come before the bases |
| No punch or call back for a peer that has got through | The hub had dialled the 300 peers in its own queue after `punchy.respond_delay`, and sent 900 punches |
| A search with no sign of life tries 42 ports in 1.3 s, and then two a round | A pause of 3 s: 164 datagrams each to 57. It misses a way past 7 dead paths of 8 once in 300, by arithmetic, unless the peer searches too |
| Silence starts no handshake with the same address for 5 s | A pause rebuilds no tunnel. A peer that restarts and sends no recv_error waits those 5 s; Nebula's peers wait 15 |
| A tunnel to Nebula with no data is not tested for loss | With the narrow dial, 44 tests each to 24 |

## Results

300 peers on five cores of a shared machine, whose load moved Nebula's own time between 3.5 and 4.5 s. Each figure is one run. The counts are for each peer, until the last was answered.

| Case | Before | After | Nebula | Aim |
|---|---|---|---|---|
| A hub at 15%, `lanes.open: always`, each peer also calling 20 silent hosts | 22.2 s | 3.5 s | 3.3 s | 2.5 times: met |
| A hub at 10% | 14.6 s, 268 handshake messages and tests | 4.8 s, 8 | 4.5 s, 4 | 1.5 times and 15: met. An earlier commit had 6.6 s |
| The same with `lanes.open: always` | | 7.3 s, 15.2 | | **Missed**, at 1.6 times |
| A Nebula hub at 10% | 17.7 s, 245 | 6.3 s, 30, and 6 knocks | 4.4 s, 4 | The time is met, and the count **missed** |
| A hub stops for 3 s | 171 datagrams beside data; all rebuild | 56; none | None | 60: met, without the 12 pings |
| 900 peers behind one NAT, on 32 shared cores | | Bases in 0.7 s, lanes in 5.1 | | 3 and 7: met. An earlier commit had 2.9 and 7.4 |
| 500 peers ask a server on two cores for 2 Gbit/s | 296 new tunnels, 351 moves | None, and 1 | | 10: met |
| The same with Nebula peers | 27 new tunnels, 628 moves | None, and 2 | | 10: met |

The two pulls ran on 16 shared cores, and the server carried 0.7 to 1.6 Gbit/s of what was asked.

With Nebula peers the moves at first stayed at 430 to 500, though the simulation had none. Nearly all were for "long packets". The answer to a knock is a recv_error, which waited in
the inbox with what strangers send, while test replies went ahead of it. So the server's own priorities made the relative evidence, and the simulation has no inbox. Those answers now
queue with their tunnel's events: 502 moves became 2, 22,219 refused events none, and 0.69 Gbit/s became 1.57.

In the simulation a full queue still took a tunnel's long knocks now and then: over one move in 3 seeds of 30. The trial now knocks on the path in use too, and one answer there ends it: none in 40.

A full Nebula socket drops 85% of what comes, on every path, and 16 of 300 tunnels still moved. That is what is left of the tests.
For `always`, a caller that was told "later" has since come to put off its idle lanes for as long as it waited.

## Loss on every path

With 30% lost everywhere, a Laneway pair moved 35 times in five minutes. Thousands of spares are tried in that time, and one in 100 answered the run of 13 probes.
A longer run changed nothing at first: a spare that had been validated with no run, while the verdict was still "silent", passed too. Now the run is a property of the spare, and is 37.
That left a move in 4 seeds of 40. Scaling a round's own probes with the usual loss made it 2 of 100. It also cut the moves of 32 transfers on one full link from at most 13 to 6, in 30 seeds.

## What failed

| Idea | Result |
|---|---|
| Knock on a silent Nebula, and take the answer for "later" | Its socket passed 12% of the knocks, and the wide rounds went out all the same |
| Answer any late copy from 32 ports | Peers sent a slow hub 14,000 replies to its own dials. Only a copy that comes by a new port, when none comes by the first, earns so many |
| Space a light tunnel's tests by the queue that they meet | A full socket of cheap messages is a short queue that drops most, so nothing changed |
| Eight last probes on a silent path, before leaving it | The same 4 seeds of 40 moved |

A slow hub reads its listen port later than its idle pool ports, so some peers move to one of those. The move does no harm, but was reported as a dead path.
That verdict now waits 2.5 s if the new path ends at another port and the peer has lately been slow to read a probe.

## The manager

The searches of `lanes` became `path.Manager`, with no other change of behaviour, and every simulation passed unchanged. It gained named phases and transcripts, and is 280 lines longer: the actions and the view cost
more than the duplicates saved. `compat` still has a search of its own over the same verdicts, since a move toward Nebula needs a trial first. The keeper still doubts a tunnel that is merely unheard.
[One manager](one-manager.md) follows this.

`WorstFailover` is under 3 s again for its first inputs. Lost long data is retested after 750 ms, not 1 s, which is a real gain. The rest is a tighter bound: a probe's answer has no report's delay.

## A slow hub, again

The aim is 1.5 times the time of a fleet of Nebulas, with 15 handshake messages and tests from each peer. [Scale](../docs/scale.md#storms) has the last three rounds.

| Case | Time | Messages |
|---|---|---|
| Default | Met in all three. A variant with the longer first timeout below had 1.3, 1.6 and 1.2 times | Met |
| `always` | Met in five rounds of six, at 1.2 to 1.4 times. **One took 1.8** | Met |
| A Nebula hub | Met in two, and 1.53 times in the third | **Missed** in every run, with 16 to 27 |
| A pause of 3 s, and pulls by 500 peers of either kind | No new tunnel and no move, in one run each | 56 in the pause |

All ran on 8 cores of a busy machine, where the Nebulas took 3.6 to 6.6 s. The last answer comes when the hub has been given the CPU time that it needs, so only less work helps.

### What each change gains

Each entry is one run: the last answer in seconds, and the messages from each peer. The lab lifted the quota at the last answer, which these figures do not see.

| Code | Default | `always` |
|---|---|---|
| Neither of the next two | 6.8 (11), 6.4 (12), 5.9 (7) | 13.3 (42), 11.8 (34), 9.8 (21) |
| Only 512 handshakes read in a turn, not 32 | 7.6 (12) | 9.2 (11), 7.1 (6), 8.7 (12) |
| Only "later" after a stall, and a resumed dial's slow pace | 6.7 (15) | 8.7 (12), 9.6 (16), 8.1 (14) |
| Both | 6.2 (6), 5.8 (7) | 9.1 (11), 8.6 (11), 9.0 (9), 7.4 (8), 7.1 (7), 9.0 (9) |
| And one first Hello, with waiting Hellos answered together | 6.2 (7), 7.9 (7), 6.7 (8) | 7.8 (9), 6.6 (9), 7.5 (9), 8.7 (11), 8.2 (8), 6.4 (7) |

With `always`, either of the first two ends the collapse in which callers are never told "later". By default neither shows alone, in so few runs.

A capture split by length showed that `always` cost 16 Hellos for each peer, and the default 7. A tunnel's first Hello left before it was primary, and so wanted no lanes. A second followed, and
each Ask drew an answer that asked in turn. There are now 4 or 5. The hub hears about 13 other datagrams from each peer, not 18. The gain in mean time, from 8.4 s to 7.5, is within the noise.

The hub's profile is flat: 17% for key exchanges, 25% for the pings, 27% for the control goroutine, 12% for the collector, 11% for Go's scheduler and 4% for `hostload`. Route look-ups are 3 to 5%, and page faults 5 to 10%.

### A slow port called dead

Once in eight runs, the test with a quota of 5% had a caller move to the hub's pool port and call the old path dead. It was not reproduced. The verdict's longer wait had two gaps:
it needed a slow answer from before the move, and it lasted 2.9 s where a probe may be 5 s late. Both are closed.

### What failed

A Nebula hub hears about 6 copies of message 1 from the listen port, 4 from pool ports and 9 tests. The pool's copies are what first contact has against a dead path. Most tests come after the last ping:
the hub drops half of them, a loss starts a search, and a search that draws the hub to another port costs a dozen more. The first 60 callers send the most, as their handshakes were quick.

| Idea | Tests from each peer, against 8 to 14 without | Why it went |
|---|---|---|
| No quick tests after a burst of data, while the peer is busy | 11, 12 | No gain |
| That, and a slow test reply also marks the peer as busy | 8, 9 | Within the noise. With the next row, and no threshold, it broke `TestOutageOverUnequalPaths` |
| No test once a busy peer has answered since the last data, with the slow reply | 8; and 7 if its searches never draw it away | Still 17 in all |
| A busy peer's data stands in for the tests that are out, with the same two | 7, 7 | Still 16 in all |
| No test while a busy peer's tunnel is idle, and any slow reply makes it busy for 5 s | 5, 6 | Still 15 and 17 in all, and a flow that only receives would wait 5 s on a dead path |

Two ideas for `always` went too. Putting idle lanes off for four times the wait gave 7.8, 6.9 and 8.6 s, and failed `TestNoLaneIsProbedForBeforeItIsOpen`. A first timeout of 700 ms toward a busy peer gave 7.7, 7.7 and 7.6 s, against 7.8, 6.6 and 7.5.
With both and the Hellos, two runs took 6.3 and 6.1 s, so the first may deserve a quiet machine.
