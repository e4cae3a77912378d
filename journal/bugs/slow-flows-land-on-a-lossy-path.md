# Partly open: a slow flow can land on a lossy path long after it has degraded

> **Open: flows take over 3 s to resume.** A slow flow can land on a lossy path. Take a faulty link down.

**Found by** `TestSlowFlowsLeaveALossyPathAndStayOffIt`, which failed on 3 of 60 seeds beyond its own three, and on 6 of 60 in a later build. It follows [proving a path](../proving-paths.md).

**How it shows.** No flow stalls. In the six failures that were traced the flow had been elsewhere, and *landed* on the path 2.3 to 4 s into the fault. Where the trace went on, it left within 0.4 s, having lost 30% meanwhile.

| How it landed | Traces |
|---|---|
| Its lane moved by choice, after a proof that a path which loses 30% passes once in 100 | 2 |
| It took an idle lane that was already there, probably as the base was dropping packets | 3 |
| A full queue caused a false failover, which asks a spare for only two answers | 1 |

| Tried | Seeds that fail | Kept |
|---|---|---|
| A proof of 24 probes, not 12 | 3 of 120, none by a lucky proof | No |
| That, and a quick proof in place of the excuse for a base that drops packets | 3 of 120, now all of the base and its relay frames. They were not traced | No |

Neither differs from 3 of 60 by more than chance, and both slow every move by choice.

**Fix, in part.** A path with losses in the [peer's record](../peer-records.md) needs 33 answers since, and not 13. Other paths need no more than before, and `simbench` is unchanged. Over 32 seeds and 256 faults:

| | Landings after 1 s | Flows there after 2.5 s | Packets sent there after 1 s |
|---|---|---|---|
| Before | 7 | 5 | 324 |
| After | 4 | 0 | 138 |

These counts are small, and the gain may be partly chance. Lucky proofs fell from three to one. In the other three a flow changed lane, twice from a base that was dropping 18% or more, which excuses it from waiting for a proof.
An idle lane has no losses on record, so the record cannot help there. A sender that does not overfill the base would.

**With lane windows** the base is overfilled less. In 160 faults on the same 20 seeds, flows landed 4 times with windows off and never with them on. In 240 more with them on, they landed twice.
That is about a fifth as often, by small counts. Those two were not traced, so the bug stays open.

**Relayed flows** were invisible to both tests once a frame took 40 bytes and not 32, as they tell a flow by its length. They count again. In 128 faults one landed, and none was there after 2.5 s.
By reading, a channel that is new at a hop does not wait for a proof, however old its flow. Making it wait gave no landing, but three of direct flows where there had been one. Such counts are chance, so it was not kept.

## Paths that flap

A relay's frames landed on a flapping path for 0.6 s in [one run of nine](../checks/closing-check-5.md#before-the-last-commits) of `TestPromisesHoldInChaos` on five cores.
Its record shows them leaving a path that had just overflowed. The log's rate limit hid the reason, so **which of the causes below it was is not known**.

A tap in the simulation then classed every landing (`experiments/slow-flows`). In 192 faults of each kind, none came after 2.5 s on a path that lost 30%, and five did on one that flapped quickly.
Four of those stayed for 0.45 to 0.7 s, as in the failed run.

| Cause | Fix |
|---|---|
| A lane moves by choice on a proof whose 13 probes leave at one instant, which any good spell passes. The path's probation may date from before the fault | A lane with a slow flow that nothing repairs moves only after a fresh probation of half a second (`schedule/vetting.go`), and changes places with no other |
| A flow on a base that was dropping packets was excused from the proof | That is now only for TCP and streams |
| At a hop, a relayed pair's light flows are one channel. A transfer that began among them made it fast, and fast flows do not wait | That channel waits at any rate |

These runs have two paths of eight flapping, quickly or slowly, in 384 faults on 48 seeds, with the lab's queues of 80 KiB.

| Build | Landings after 1 s | Of those, moves by choice of a lane that is not the base | Datagrams sent there after 3 s | Lost in all |
|---|---|---|---|---|
| Before | 26 | 14 | 565 | 71,106 |
| The first two fixes | 18 | 0 | 310 | 75,579 |
| Those, and a failover for loss beside a queue that spreads its run over 240 ms. Not kept | 21 | 0 | 512 | 81,042 |
| All three fixes | 9 | 0 | 26 | 76,860 |
| **Kept:** those, but a lane that already loses 10% does not wait | 9 | 0 | 160 | 74,991 |

The variants were chosen on these seeds, and no fresh ones were run. Each total of losses has a standard error of about 4,000, so a cost of 5% is possible and not shown.
No simulated landing broke the chaos checker's limit, before or after, so **the gain for CI is inferred**. `TestPromisesHoldInChaos` ran once with the fix, on three busy cores, and passed.

**Also failed.** Slow flows waited on the base whenever their lane moved, which would have covered every kind of move. With queues of 5 ms, landings rose from 19 to 32 in 256 faults.
The extra ones were flows that changed lane, probably as they filled the base and so were excused. It was not tried without the excuse.

**What is left.** Four of the nine followed a verdict of loss on a path that was only full, as a failover's 36 probes also leave at once. Two were the base taking a quicker path, and three were changes of lane that were not traced.
So this can still fail CI.

**Tests.** `TestSlowFlowsLaneMovesByChoiceOnlyToAPathThatDoesNotFlap` failed 30 seeds of 30 before. It passes its own three, and 28 of those: in the other two the flow left for the base, and lost nothing.
`TestOnlyUnrepairedFlowsThatMayBeSlowTakeNoRisk` holds the other two fixes. `TestNoSlowFlowLandsOnAPathThatHasLongBeenLossy` is still an expected failure. No other model has tried to break these fixes.

## Flows that the vetting missed

A model read the records of chaos runs that had passed. In one, a lane "tried another path" twice in 0.23 s, the second time onto a path that had lost 30% for over a second, and a slow flow lost 15%.
No vetting is that quick. The log does not say which of these let it through, so all are closed:

| Not vetted | Now |
|---|---|
| A lane that was losing 10%, as any may in a transfer's slow start | Vetted |
| Any lane of an overloaded host | Vetted. Its probes are sparse then, so such a lane may not move by choice until the overload ends. Failover does not wait |
| A lane whose slow flow has small packets, or is light | Vetted |
| The base, as it takes a quicker path with every light flow | Vetted, while a light flow that is not TCP is on it |

| 384 simulated faults, lossy or flapping, on 32 seeds | Landings after 1 s | Flows over the checker's limit that met the fault | Lost in all |
|---|---|---|---|
| Before | 3 | 0 | 74,353 |
| Light flows and the base alone | 6 | 2 | 72,812 |
| **All** | 2 | 0 | 73,975 |

These counts are chance, so **that scene shows no gain**. The two that are left were changes of lane, and a failover's probes still leave at once, so the bug stays open.

**Cost.** Light UDP leaves a queue on the base's path half a second later.

**Tests.** `TestBaseWithASlowFlowTakesOnlyAQuickerPathThatDoesNotFlap` and `TestEveryKindOfSlowUnrepairedFlowMakesItsLaneCareful`. The first two rows have no test of their own.

## Counted again

The expected failure's scene ran on 74 seeds, with a tap that would name the lane and move behind each landing. In those 592 faults no slow flow landed after 1 s, so there was none to trace, and no further fix was tried.
By reading, two ways are still open. Light flows that are too many for the base are dealt to lanes with no proof, and a proof vouches for a path for 2 s.
