# Open: a path that drops one inherited DSCP is not left

**Found by** reading, when [classes](../dscp.md) were built (K13).

**How it shows.** In the simulation, with `listen.dscp: inherit`, a call marked EF shared a lane with a heavy unmarked flow. Its path began to drop EF, and it had nothing for all 6 s of the test, on 3 seeds of 3.
With a lane or two beside the base, or the usual eight, the call resumed in time on each of 3 seeds. So it takes a heavy flow of another class on the same lane.

**Cause.** Lost data only calls for probes, and those take the heavy flow's class, so they pass. A report sums a lane's classes, and does not say which one is missing.

**Why it is open.** No fix was built. Probes that take the classes in turn would see the loss, but a class that is dropped on every path would then fail them all, and harm the flows that work. It needs evidence for each class.

**Test.** `TestPathThatDropsOneClassIsLeft`, an expected failure.
