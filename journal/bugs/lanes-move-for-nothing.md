# Fixed: lanes that nothing held back changed paths

**Found by** CI, where `TestLanesDoNotLeaveASoundNextHopForALossyOne` failed by chance. Commit da8302b has it.

**How it showed.** Eight UDP flows of 2.5 Mbit/s ran on an unshaped link. The scheduler moved some of them to another next hop, which lost 0.5%.

**Two causes.**

- A report that came late was counted as one lost datagram. That made the lane full with no queue, which is a policer's sign. A lane also kept the loss of the path that it had left.
- A host that stalls delays a whole train together, which is the sign of a shared queue.

**Fix.** A lane is full by loss only if a report has shown data missing on its present path. After slow start, a lane moves by choice only if it loses data, or has a packet's worth waiting, by Little's law.

The test ran twelve at a time on two cores, to provoke stalls. The last column is `simbench`, on 16 seeds.

| Version | Runs that failed | `farm`, median % of the ideal; `slow-paths`, worst ms |
|---|---|---|
| da8302b, eight at a time | 15 of 64 | |
| Before the fix, eight at a time | 13 of 112 | 97.6; 660 |
| Reported loss alone | 12 of 84 | |
| Little's law alone, which must hold for 160 ms | 12 of 84 | |
| Both | 2 of 84 | 95.5; 1,170 |
| **Both, with no wait** | 4 of 108 | 96.6; 660 |

The wait delayed real moves, so it went. On 64 fresh seeds, `farm` has a median of 96.1 with the fix and without, and a 5th percentile of 87 against 84.
What was left needed stalls of 5 ms or more, which do delay the flows.

**Wrong guess.** The stalls were taken for the only cause through three attempts, because the moves' reasons spoke of queues. Printing the scheduler's inputs at each move showed the policer at once.

## Longer stalls

A model ran the test twelve at a time on two cores again. It failed 2 times of 60, for two reasons.

**The daemon's.** Two lanes "shared a bottleneck" on the evidence of a stall. Trains are up to 0.4 s apart at this rate, so one late train stood for all that time, which would explain why the wait above gained so little.
Light flows that are dealt out to lanes did not count as slow flows either, so their lanes moved with [no vetting](slow-flows-land-on-a-lossy-path.md#flows-that-the-vetting-missed).
They now count. While a path is vetted, the lane's own is probed as often, and must hold the lane back for 160 ms longer than it does not. Lanes that have only TCP move as soon as they did.

**The test's.** It took the lanes to have left the dead hop once the other link had all that was sent. But what the dead hop drops is not counted, so one lane's move was enough. The hop was mended under the other seven, which had never left.
It now gives them the promised 3 s. Its load and limit are the same.

| Build, with the new test | Runs that failed |
|---|---|
| da8302b | 6 of 36 |
| With the fix | 0 of 120 |

The build just before the fix was not run with the new test, so only the simulated test shows the fix by itself. That failed 3 seeds of 3 before.

**Wrong guess.** Freezing whole simulated hosts moved a lane in only 1 run of 6, as it delays every path alike. It takes a stall of some ports, as one core's is.

**Cost.** A lane with light UDP moves by choice half a second later, and one at a time. A vetting has twice the probes.

**Tests.** `TestLanesPartOnlyIfTheirQueueHoldsThemBack` and `TestLightFlowsStayOnTheirPathsWhileACoreStalls`.
