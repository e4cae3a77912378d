# Paths whose rates keep changing

## The problem

With each of 8 paths drawn from 5 to 100 Mbit/s every second, eight CUBIC transfers got 55 to 71% of the paths. That was less than they get when each is left on a path of its own with no tunnel.
The timeline of `simbench -v rough/rates` showed about 90 moves in 14 s, and one or two paths empty at any time.

A lane on a slow path joins another on a fast one, as that is fairer. The slow path's rate is then remembered for 30 s, so nobody returns when it is fast again a second later.

## What each change could gain

Medians of 6 seeds, in % of that ideal, which is itself about 69% of the paths. These were blunt switches, to find the ceilings.

| | Moves as they were | No move that rests on a guess |
|---|---|---|
| As it was | 93 | 114 |
| The sender's queue drops nothing for 1.5 s | 101 | 130 |
| A window never competes with a long queue | 90 | 105 |

So the moves cost a fifth, and TCP's cuts in the slow seconds another seventh. **Wrong guess:** that a window which takes its own queue on a slowed path for a rival's does harm. It leaves 150 ms of queue there, but it is also what fills the path when that speeds up.

## Kept: no lane joins another while rates are changeable

`schedule/swings.go`. A path has slumped if it holds its lanes to a third of what one had there. After two such events within 10 s, a lane leaves a slow path only for an empty one.
One lasting change of any number of paths is a single event, so paths that stay unequal are shared as before.

| Median and worst of 16 fresh seeds | % of the ideal | Moves |
|---|---|---|
| Before | 95, 71 | 86 |
| **No joining** | 111, 93 | 34 |
| Nor any exchange of places | 107, 92 | 29 |

With BBR inside it made no difference (76 and 77). On `unequal`, `slow-paths`, `trunk40`, `leaf-up`, `files`, `throttled` and `random`, medians of 8 seeds were within half a point.

On real daemons, in turn, on four cores of a busy VM, in Mbit/s of 346:

| | Three runs |
|---|---|
| e3a2b90a | 187, 204, 253 |
| Now | 223, 258, 271 |
| Now, with `lanes.stripe` | 240, 247, 271 |

## Not kept: a queue that carries TCP through a slump

`experiments/windows/keep-tcp-through-a-slump.patch` remembers the leg's best rate for two epochs. While it is far below that, the sender's queue may hold some round trips of that rate. Medians of 8 seeds, which vary by about 4 points:

| | % of the ideal |
|---|---|
| No such queue | 112 |
| Two round trips of the best rate, and drops after 1.5 times that | 112 |
| Four | 117 |
| Four, and drops after three times that | 115 |
| The same, and the window grows by half in each round until it is near that rate | 125 |
| That, with at most 300 ms before a signal | 119 |
| The quicker growth alone | 112 |

It pays only with waits of one to three seconds at the sender. A path that has died looks the same at first, and those waits would come out of the 3 s of a failover.

## What stands in the way

The target of 85% of the paths is missed, at 64 to 78%. A connection needs 250 kB in flight for 100 Mbit/s at 20 ms, and that is 400 ms of queue at 5 Mbit/s. Either it waits that long, or CUBIC is cut and takes over a second to grow back.

**Wrong guess:** that early acknowledgement would mend it, as it parts TCP's window from the path's rate. In turn, on four busy vCPUs with 4 to 25% stolen, it gave 236, 277 and 241 Mbit/s of 346, against 250, 247 and 258 without.
The sender then dropped almost nothing. So by elimination the rest is the lanes' moves, and a window that needs about 19 round trips to grow twentyfold. Quicker growth was not tried together with early acknowledgement.
