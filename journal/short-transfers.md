# Many short transfers

This design has been replaced: see [finding which lanes share a queue](shared-bottlenecks.md).

Figures are from `lanelab bench zipf` (16 hosts pulling from one), in percent of capacity, on a 32-vCPU VM with other tests keeping about a fifth of it busy.
Compare only within a row.

## The problem

Laneway reached 84%, and the target is 90%. The first guess was the naps, as the baseline had none and reached 90% on one seed. It was dropped untested, since a
source naps only after 300 ms and the median file takes 40.

With no tunnel at all the case gave 86 and 87%, which pointed at the placement. 32 pulls that each pick one of 8 paths blind are a closed queueing network: those on a
busy path stay longer, so they pile up there, and a path is in use 32/39 of the time. That is 85% in these units. The search could not help. One takes 10 ms and a trial 60,
and its moves, which the log counted in hundreds, served flows that were about to end. The cure for such a network is to join the shortest queue.

## Attempts

| Attempt | Before | After | Seeds |
|---|---|---|---|
| Probe every lane each 10 ms and place by delay; a FIN frees its flow's place | 76.0, 86.4 | 87.9, 89.0 | 2 of 3 s |
| Also no search for the sake of short transfers | 87.9, 89.0 | 90.0, 92.7 | the same |
| Also spread idle lanes over distinct paths (dropped) | 83.6, 90.1 | 79.6, 83.1 | 2 of 3 s |
| Probe only between a flow's birth and its turning heavy, each 3 ms | 90.0, 88.4, 85.2 | 91.2, 89.8, 88.4 | 3 of 4 s |
| Also stop at the first three echoes | 91.2, 89.8, 88.4 | 92.5, 93.1, 89.2 | the same |
| **As kept, against 6c9dff6** | 77.5, 82.8 | **90.2, 93.3** | 2 of 10 s |

A third seed of 10 s gave 96.4. Gbit per CPU-second was 1.00 against 0.97, and the p99 of a file 412 ms against 429. An earlier run of the first two attempts, on a
machine that was far busier, showed little: 62 to 69% before and 66 to 73% after.

The last two gains are both freshness. A path stands idle for as long as the news of it is old, and waiting for the echoes from full queues added 5 ms to that.
Before FINs were heeded a finished flow held its lane for 120 ms, which is three files long. Why spreading the idle lanes lost was not found.

## What is left

Transfers that end without a FIN, such as QUIC's, set off no glances. Eight lanes cover about five of eight paths, and each tunnel probes for itself. A host
that knew which lanes of different tunnels share a path could count its own flows on each, with no probe at all.
