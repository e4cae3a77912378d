# The pause of a hub's upgrade

**Problem.** With 10,000 peers on two cores, `upgrade` stopped traffic for 0.35 to 0.56 s. The target is 0.25.

`perf record` over both processes gave this for a pause of 0.35 s, on Zen 5.

| Stage | CPU, ms | Runs beside the others |
|---|---|---|
| Saving | 113 | No |
| Encoding with gob | 102 | Yes |
| Decoding | 104 | Yes |
| Installing | 173 | Yes |

That is 0.49 s of CPU, so no order of those stages could reach 0.25 s on two cores. It is why [saving peers as they are sent](light-peers.md#what-each-gains) once gained nothing.

## The changes

Each row adds to the last. They are single profiles on a busy VM, so the milliseconds of CPU count for more than the pauses.

| Change | What it took away | Pause, s |
|---|---|---|
| Peers are saved as they are sent, and in a tagged form of their own | Encoding fell to 43 ms, and decoding to 56. The stage that runs alone fell from 120 ms to 45 | 0.31 to 0.34 |
| The successor collects no garbage until it has carried traffic for 0.2 s | A collection began as the pause ended, and took both cores for 40 ms or more | 0.21, 0.30, 0.29 |
| The old process takes its page faults, and waits for any collection, before it stops | 19 to 97 ms of faults | Below |

gob writes a `[32]byte` as 32 numbers, and sends structs that are zero. A fixed layout would be quicker than tags, but would serve only between builds with the same fields, which an upgrade seldom joins.
da8302b does not ask for the tagged form, so it is sent gob.

## Result

Three runs of each in turn, of `lanelab crowd --peers 10000`.

| The longest gap, s | Before | After |
|---|---|---|
| A quiet Zen 3 or 4 VM (family 25), in the witness's UDP at 100 a second | 0.49, 0.38, 0.35 | **0.30, 0.27, 0.26** |
| A busy Zen 5 VM, in the peers' pings beyond their second | 0.39, 0.50, 0.36 | **0.25, 0.27, 0.26** |

**The target is missed by 0.01 to 0.05 s.** What is left is 0.4 s of CPU on two cores, and 45 ms of it on one. Installing is the largest part, at 16 µs a peer.
A light tunnel's driver, 4.7 µs of that, could be made after the pause. That was not built, as a malformed agreement would then be found when the old process can no longer carry on.
