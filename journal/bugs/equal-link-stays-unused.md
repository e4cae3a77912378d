# One of two equal links stayed unused, or carried only slow UDP

**Found by** `TestALinkComesAndGoes`, once in a full run on an idle machine (seed 563765112), and then in 5 of 48 runs with 16 copies on five cores. Promise H3.

**How it showed.** 15 s after a link had come back, one link had all the traffic, or only 20 to 28% of it.

**Traced** by a model, with a build that logged the scheduler's lanes and candidates, and the pairs of addresses.

| Share | Cause | Fix |
|---|---|---|
| None | The candidates were drawn once, when the set of pairs grew. A pair that yielded none at that moment got none later, as the others had filled the set. It was proved and answering, so nothing retried it | Each train draws for every usable pair that has no free candidate |
| A quarter | Slow UDP waits for vetting, so the transfers left a shared link first. The UDP's rate was then taken for that link's capacity, and its flows for rivals, so no transfer gained by going back | To a lane that fills its path, flows that make no queue and meet no limit are no rivals |

Why the one draw missed is **not shown**. By reading, a new pair is left out from its first probe until its first answer, and a search can send that probe in the same step as the train. A sweep of timings in the simulation did not hit it.

**Failed attempt.** Counting no rivals only where a move is chosen. The path was then never validated, as those are picked by the same figure.

**Result.** With 13 copies on four cores, 5 of 195 runs failed before. One of those was neither cause: the host was too short of CPU to fill either link.

**Tests.** `TestLanesThatFillTheCandidatesHaveAPathToMoveToOnEveryLink` and `TestTransferMovesToALinkWhoseFlowsMakeNoQueue`.
