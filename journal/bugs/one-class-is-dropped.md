# Open: a path that drops one inherited DSCP is not left

**Found by** reading, when [classes](../dscp.md) were built (K13).

**How it shows.** In the simulation, with `listen.dscp: inherit`, a call marked EF shared a lane with a heavy unmarked flow. Its path began to drop EF, and it had nothing for all 6 s of the test, on 3 seeds of 3.
With a lane or two beside the base, or the usual eight, the call resumed in time on each of 3 seeds. So it takes a heavy flow of another class on the same lane.

**Cause.** A report sums a lane's classes. One that never arrives leaves no gap, so nothing calls for probes. And those would take the heavy flow's class, and pass.

**What was tried.** Three prototypes, in the simulation:

| Probes | One path drops EF | Every path does |
|---|---|---|
| Take the two classes in turn | No change, on 3 seeds | |
| Take the light class, and leave every 0.5 s | No change, on 3 seeds | The heavy flow never left a dead path, on 3 seeds of 3 |
| Take them in turn, and leave every 0.5 s | The call resumed in time, on 3 seeds of 3 | Three to seven times the control datagrams. With seven paths of eight dead, the flows that worked were late on 1 seed of 24, against none |

**Why it is open.** The last passes the test, but a network that refuses a class is likelier to do so on every path, and then it harms flows that are sound today.
A fix needs a record of each path for each class, in the searches and proofs too, which is much for a setting that is off by default.

**Test.** `TestPathThatDropsOneClassIsLeft`, an expected failure.
