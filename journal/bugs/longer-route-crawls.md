# After a reroute, a lossy path carried a tenth of its rate

**Found by** the `windows` tester, a model: `windows-longer-route-crawls`.

**How it showed.** On 50 Mbit/s with 1% loss, the round trip rose from 20 to 44 ms. Two transfers of three fell to 3 or 4 Mbit/s, and stayed there.

**Cause,** confirmed by a trace in `sim/bottleneck`. The added distance passed for a standing queue, so the leg competed with nobody, and built a real queue on top. That fell at each drain,
which passed for proof of others' queue, and the least delay was then kept for minutes. No sample was calm, so each random loss cut the window as it would TCP's.

**Fix** (`window/reroute.go`). A queue's length follows what is sent into it, and distance does not. If the delay rests on one floor for 0.5 s and eight rounds, at rates half as much again apart, it is distance.
A full queue is level too, so the loss must be no more than twice what it was. The leg then takes the new least delay, and the background loss that it knew before.

| Percent of the path used, over 30 s around the change | Before | After |
|---|---|---|
| 50 Mbit/s, 20 ms and 12 more, 1% lost | 73 | 98 |
| 300 Mbit/s, 20 ms and 60 more, 0.5% lost | 53 | 96 |

Of the model's 52 cases with a rival, three shares changed, by up to three points. The report's other idea, a retest of the transparent state, was not needed.

**What failed.** The floor was first taken from each round's shortest queue, less the allowance for its own burst. That is 4 ms too low now and then, so the floor was never met again, and 53% stayed 53.
Using the plain delay to tell whether a queue stands at all helped steps of 5 ms, but undid the gain on short paths.
The first version to land still crawled in one real transfer of 21. A round that was late by chance, just before the change, had set too low a floor. One that is not met again is now forgotten.
With that, 64 legs in one full queue took it for distance, and lost 9.5%: each had sent under 200 datagrams, too few to show the loss. It now takes 400.

**What is left.** A step of under about 6 ms halves the rate for up to 12 s, until the least delay is forgotten. The QUEUE column of `status` has its own estimate, which shows the step for up to a minute.

**Test.** `TestAPathIsFilledWithoutFloodingIt` has two more cases, and no longer excuses `longer-route`.
