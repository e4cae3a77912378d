# Open: with jitter, a longer route to a Nebula still passes for a queue

> **Open: flows take over 3 s to resume.** With 5 ms of jitter or more, a tunnel with a Nebula can stay on a lossy or narrow path, above all once its route has grown longer. Take a faulty link down.

**Found by** a tester, a model, on real daemons: `v-core-jitter-keeps-nebulas-lossy-path` and `v-core-jitter-hides-nebulas-narrow-way-back`. It is what [the fix for steady paths](longer-route-passes-for-a-queue.md) left.

**How it shows.** Each way's delay wanders by 5 to 8 ms, and the route grows longer. Four streams of four then stayed on a path that lost 30%. With 8 ms, up to three pairs of four never left a narrow way back.

**Cause.** The least round trip ages only after tests that agree within 2 ms (`compat/plateau.go`), so here it never does.
A trace in the package's rig shows a second cause. Jitter of over 5 ms counts as a queue, so the tunnel has no calm time to measure its rate in. Even 10 datagrams a second then pass for filling the path (`compat/load.go`).
In that rig, one seed of ten also stays with no change of route.

**Tried,** in that rig, with ten seeds. Without a change, nine stay on the lossy path and eight on the narrow one.

| Attempt | Result |
|---|---|
| Take the least of six tests over 3 s, if none is lost and a fifth are 2 ms quicker than the one before | No change. The tunnel seems to fill its path, which ends each run |
| The same, even while it seems to fill its path | Three stay on the lossy path, and still eight on the narrow one. Light traffic is tested only every 4 s, so the fault comes before the run is long enough |

The second was not kept. It is partial, could take a transfer's own queue for the path's length, and was not run in the simulation or on real daemons.

**Not tried.** A burst of tests when the round trip rises, and a threshold for a queue that grows with the path's jitter.

**Test.** `TestLongerRouteWithJitterHidesNoFault`, in `internal/compat`, is the expected failure.
