# A path that drops one inherited DSCP was not left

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

**Why none was kept.** The last passes the test, but a network that refuses a class is likelier to do so on every path, and then it harms flows that are sound today.

**Rejected.** Keeping classes on separate lanes. Light flows share the base, and so does everything with `lanes.count: 0`. A report for each class would work, but changes the wire.

**First fix.** Probes stay as they are. On a lane with several classes, one every 200 ms asks for a report. What left before it and is still unreported is a class's queue, its last packets, or all that it has sent.
Only the last keeps rising. After four rises with no fall, the lane takes any other path that works, with back-off up to 30 s.

**Result.** The call resumes in time with 16 seeds of 16, and the heavy flow loses nothing. Where every path drops the class, the lane comes to move at most twice a minute, and again loses nothing. With 1% of plain loss it does not move.

**Its limit.** A class that sent under about two packets a second took over 3 s to be noticed.

**A failed attempt.** Call a class dropped once the shortfall has grown by just what that class has sent. It still lost three packets, since the heavy flow's packets that arrive between a probe and its report are in the sum too, and hide as many.
By the same reasoning, the faster the heavy flow, the less the first fix could see.

**Fix,** in place of the first. Each class that a lane has carried in the last 5 s gets a probe of its own DSCP every 200 ms, if there are two or more. These probes are kept apart from the path's, so that their loss fails nothing else, which was the prototypes' fault.
A class is dropped once others have been answered in five rounds and it has not. The lane then moves, with the same back-off.
It remembers its classes, and tests the new path four times as fast. Without that, 3 seeds of 16 landed on the same link again and missed the 3 s.

**Cost.** One small probe for each class in place of one for the lane. The wire is unchanged, so it works toward 0.2.0.

**Tests.** `TestPathThatDropsOneClassIsLeft`, `TestPathThatDropsARareClassIsLeft` and `TestPathThatDropsAClassIsLeftBeforeItsNextPacket` pass on 40 seeds. The last two failed before.
