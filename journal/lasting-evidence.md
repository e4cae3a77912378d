# Lanes and NAT sessions that a stall opened

On a busy machine, a download over one path took 53 of a NAT's sessions, and a paced load of 70 Mbit/s grew a pair from 8 lanes to 24.
Both stay once they are opened, and both were opened on one look. This follows [the earlier mends](checks/intermittent-failures.md).

The failures were made frequent with 5 to 12 copies of a test on 4 cores. Either hogs of high priority held each core for 20 to 250 ms at a time,
or the daemons and the test were stopped for 50 to 250 ms, or both.

## Sessions

| Cause, from the traces | Sessions | Mend |
|---|---|---|
| Searches, trains and repeated messages each drew new ports, so their sessions added up | 25 to 27 | Every draw goes round the ports that the pair has used, and reaches further only when those will not do |
| A silent search widens for as long as a stall lasts | Up to 42 more | Until its fifth round a search keeps to 22 ports, beside those that lose probes |
| The client stalled as lanes opened, so the server's search was overdue, and asked it to open two sessions for each port tried | 66 and 67 in the simulation; probably the 53 | Until the search has lasted, it asks only for what the lanes lack |
| One look showed a policer, or three queues | 27, 31 | The sign must last for 160 ms. Two queues call for no more candidates at either end |

The first rule replaces the list of routes that had answered. The mends were not measured apart.

| Failed | Before | After |
|---|---|---|
| Lab, `TestADownloadOnOnePathTakesFewNATSessions` | 5 of 111 | 0 of 156, with 23 sessions at most |
| Simulation, `TestStallsTakeNoMoreNATSessions` | 5 of 100 | 0 of 100 |

A punch used to follow only a train that had dropped a closed candidate, which is why waiting for proof failed before. It now takes its ports from any closed routes.

## Lanes

In every trace no lane was full. Probes had overtaken each other, which proved a path to be another, and that alone opened lanes. The simulation showed a second way:
one spell of loss makes every lane count as full for two seconds.

Now most of the lanes with several transfers must be held back. They must wait twice as long as the median free path, for 160 ms more than not. Or all lanes must be full,
with losses that span 0.5 s since a path last failed. The least wait of any candidate did not do as the measure of jitter, since a new candidate's is 0.

| Grew | Before | After |
|---|---|---|
| Lab, `TestCLIShowsAMixedFleet` | 3 of 30 | 0 of 52 |
| Simulation, `TestAModestLoadOpensNoMoreLanes`: stalls, loss and dead paths | 57 of 160 | 2 of 240, both in stalls, and not traced |

| Share of the ideal, in the simulation | Before | After |
|---|---|---|
| `random`, mean of 64 fresh seeds | 96.0 | 96.5 |
| `policers`, mean of 64 seeds that the last two choices below were made on | 94.9 | 95.8 |
| `wide`, median of 4, before those choices | 96.8 | 96.8 |

In the lab, on 4 cores and 3 seeds, `wide` got 79% of capacity before and 78% after, and `policers` 81% and 88%. Both are within the noise.

`policers` first fell to 90.5. A lane on trial is looked at once in each turn, just as its rate has settled. So such a look stands for up to 80 ms, and not 20,
and the rule below asks only for a sign of fullness in the second half of the wait.

## A capacity that was not the path's

Any change in the order of ports redraws `TestSmallWindowGetsTheShortPath`, which had been failing on 25 of 60 seeds, and passing on its three by luck.

- A lane counts as full for a second after a queue. If another flow had made that queue and left, the lane's own 5 Mbit/s was taken for the path's capacity, for 30 s.
  Capacity is now measured only if the path has been full since rates began to settle.
- The test's windows hear of arrivals at once, as TCP's would not if the way back were long. There the model rightly saw no gain, so the test now makes the way back short. Its limits are the same.

With the new test, 19 of 60 seeds failed before the mend and 2 after.

## What is left

- A silence of over 0.6 s still opens as many sessions as a real failure does. Losses at a receiver's sockets that recur on every lane still look like policers.
- `TestLostFullSizeProbesTakeNoNATSessions` fails on 2 of 100 seeds, before and after, and `TestDownloadThroughANATFindsEveryPath` on 1.
- `TestSlowFlowsLeaveALossyPathAndStayOffIt` fails on 13 of 180 seeds, before and after. In the four that were read, the verdict of loss came late or never.
- With hogs and stops together, and 10 tests on 4 cores, tests that bound loss or stalls failed, as stalls then outlast the 250 ms that order allows. They were not traced further.
