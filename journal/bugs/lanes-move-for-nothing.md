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
What is left needs stalls of 5 ms or more, which do delay the flows.

**Wrong guess.** The stalls were taken for the only cause through three attempts, because the moves' reasons spoke of queues. Printing the scheduler's inputs at each move showed the policer at once.

**Test.** `TestLanesPartOnlyIfTheirQueueHoldsThemBack`.
