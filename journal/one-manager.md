# One manager for Laneway and Nebula peers

This follows [labelled probes](nebula-probes.md) and [crowds](crowds.md). The code is `internal/path`, and `internal/compat/failover.go` for Nebula.

## The problem

`path.Manager` served only Laneway peers. `compat` had the same verdicts, but its own rounds, trial, choice of a spare and walk of the pool, so a fix to one search did not reach the other.

Clients also still loaded a slow server. In [the third drill](checks/closing-check-3.md) one Nebula server was sent 82,000 datagrams in a crowd, where an all-Nebula fleet sent 11,000 at most.

## The design

A tunnel with Nebula is a peer with one lane. `compat` gives the manager a `View`, and encodes each probe that it asks for: a test on the path in use, a datagram with an unknown index on
any other, and a test again where only a sealed reply will do. Three things in the `View` or the `Path` differ from a lane's.

| Parameter | Meaning |
|---|---|
| `Caution` | A move is costly. Verdicts need twice the evidence, a spare needs a run of answers, and the path in use has a *trial* of eight more probes |
| `Breadth` | How widely to search a peer that is silent everywhere. Nebula does not search from its end, so busy tunnels go wider, and light ones narrower |
| `Migrating` | The peer answers no probe, so each one is a test and draws it away. Paths cannot then be compared |

`compat` keeps when to test, what the counter's gaps suggest, the pace, and the return to the listen port. That last is a small machine of its own, since it must respect Nebula's refusal to roam back.

## What the first versions got wrong

Each was found by the simulation's existing cases.

| Version | Result | Now |
|---|---|---|
| The trial's probes as one burst, just before the spare's | A 400 ms queue drops a whole burst: 8 to 14 moves a minute on a healthy path | They are 4 ms apart |
| Every batch of the trial blocks a move | The 99th percentile of an outage was 620 ms, past TCP's second retry | Only the first does: 580 ms. The old search had about 500 |
| Each move for loss raises the usual loss, as it did for lanes | Of 30 seeds with twelve lossy paths running, 16 had one that was not left in 3 s | Only a search that finds nothing better raises it: 1 to 4 of 30. The old search had 3 |
| A narrow path is left for any spare that passes 8 probes | With 30% lost everywhere, 8 seeds of 30 moved | It needs the loss-free run too, as that verdict is a guess from what was lost: none |
| Data from the peer is a sign of life, so the search goes wide | 64 tests at once to a hub with a queue of 2 s | Data says nothing of our probes, and is left out |

The drill found one more. The manager charges the host's budget for every probe, and `compat` had never credited an answer. A server with 450 idle Nebulas ran dry in one blackhole, then moved
4 tunnels a second, and new connections stalled for up to 11 s, Laneway's too. The simulation had no hub with so many (`TestHubLeadsManyIdleNebulasOffADeadPath`).

In chaos, one tunnel made no move for 30 s. By its log, a search had made a record of the path in use under another name, with the local address given. Replies were then credited to that record, and only it
was allowed as a spare (`TestRepliesAreRecognisedAfterASearchHasNamedTheirAddress`, which shows the first of those).

An answer with the label that cannot be timed did not reach the ledger. The tests of an outage were then judged only after it, under the suspicion that it had raised, and the path was left as lossy. `Probes.Heard` mends that.

## A slow server

The simulation's Nebula hub, with 300 callers, at first got worse: 13 s and 59 tests and probes each, against 8.5 s and 30. A trace of one caller showed why. Its handshake had waited 0.9 s, but the round trip was
taken from the last copy, and read 6 ms. That is the ambiguity which Karn's algorithm is for.

| Change | By itself |
|---|---|
| After a repeated handshake, its whole time is the estimate until the first sample. With it, `liveness` leaves its tests to the monitor, and narrow searches wait out the queue | Simulation: 4.9 s and 8 each. Measured only together |
| Such a peer is busy for four times that long, and a dial that is told "later" repeats once a second | Real daemons on a loaded machine, one run each. A Laneway hub: 9.0 s and 23 messages to 5.7 and 6. A Nebula hub: 7.7 s and 29 to 5.8 and 17. Nebula's own fleet took 4.5 s |
| A calm dial tries one pool port a round, not two | 10.8 handshake messages to 9.8, within the noise. The simulation had 14 to 11.6 |
| Lanes that no flow waits for are put off for as long as the handshake took | Simulation, with a longer wait: 4,200 control datagrams to 3,600, and the same time |

At first any repeated handshake made the peer busy. That slowed a failover to over 0.7 s just after a peer's restart. Now a Laneway peer must have said "later". A Nebula is cleared if it answers the
first test as promptly as it did the last copy (`TestPeerThatWasAwayIsNotTakenForBusy`). A paused Nebula still looked busy, and two chaos runs failed on a blackhole soon after an outage,
probably for that reason. So the wait also ends with the tunnel's 300th datagram, and does not follow a dial that silence began.

`TestOverflowingNebulaHubIsSentLittleMoreThanItsData` is the drill's crowd: 200 callers that have lately met dead paths, and a hub that drops most of 10,000 pings. They sent it 56,000 probes, tests and handshakes, and now 11,600.
Each row is with one change taken out, at two loads.

| Without | Sent |
|---|---|
| Searches for light data are wide for 10 s after a dead path, not 10 minutes | 39,000; 40,000 |
| Lost replies do not count as the peer's data. They had made a light tunnel look busy for minutes after one failover | 32,000, at the first load |
| A suspected light tunnel is tested every 50 ms, not 10 | 13,200; 12,700 |
| A spare's long run is sent only once its first 7 probes are answered | 11,600; 12,500 |
| Narrow searches after one that ended with the path in use | 11,600; 11,600, so it was deleted |

Routine tests were documented as 150 ms apart, and jitter had made that 131. They now average 150. One lost test raises no suspicion if a gap in the counter explains it and data samples that direction.
With those, and two lost datagrams no longer unfair, seeds in which 1% loss drew over 150 tests in 13 s fell from 32 of 300 to 12.

## What failed, and what is left

- **Reading 256 handshakes a turn, not 32.** The hub says "later" sooner, but three runs took 7.2 to 9.2 s against 7.8 to 10.2, on a machine too loaded to tell. It was not kept.
- **The code did not shrink.** `compat` lost its search and trial, and `path` gained the trial and the parameters.
- Light traffic between Laneway hosts still searches 42 ports of a silent server, since it must get past seven dead paths of eight. The next idea is to let a recv_error or a "later" from that server narrow it.
- Nothing can probe the length of Nebula's way back, and a narrow path has no queue, so its probes are answered best. The loss-free run made that worse, and a chaos run stayed on one for 5.9 s.
  It is now asked for only if no long datagram has come of late, or the path has a queue (`TestNarrowWayBackIsLeftForPathsThatLoseSome`). A move can still land on the same path by chance.
