# Open: a slow flow can land on a lossy path long after it has degraded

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
In `TestPromisesHoldInChaos`, seed 51095075, a relay put a UDP flow's frames on a flapping path for 0.6 s, 3.3 s into the fault. That may be this bug, and was not traced.

**It can fail CI.** A relay's frames landed on a flapping path for 0.6 s in [one run of nine](../closing-check-5.md#before-the-last-commits) of `TestPromisesHoldInChaos` on five cores.

**Test.** `TestNoSlowFlowLandsOnAPathThatHasLongBeenLossy`, an expected failure. A change to path control redraws its seed.
