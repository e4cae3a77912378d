# A queue that looks like a dead path

This design has been replaced: see [one model for paths](path-model.md).

## The problem

`TestHealthyLanesStayUp/saturated_and_deep` had passed many times, and then failed: a lane was declared dead 270 ms after its tunnel
formed. Sixteen transfers start each way there, on paths of 15 Mbit/s with 200 ms of queue.

The test counts only from when all lanes are up. A copy that counted from the start showed how common it was: 7 of 120 runs, 1 of 200
and 24 of 265, by how busy the machine was. Most were the base, and the move dropped up to 265 packets as late.

A trace of the link at each beat showed three causes.

| Cause | What the trace showed |
|---|---|
| TCP's first windows fill the queue at once | 690 datagrams sent in 170 ms and none reported, while probes on other paths set the round trip to 1 or 2 ms |
| The round trip was learnt only when a marked datagram came out | It stayed at 7 ms for 280 ms, although every report showed a longer backlog |
| "Heard" meant an answered probe | A lane was called dead while its reports were advancing, because its probes were behind the data |

## Options

For 150 ms a sudden queue and a dead path send the same evidence, so any cure makes some real failover slower.

- **Longer timeouts for all.** Not built. Covering 200 ms of queue would break the 250 ms target for UDP on every path.
- **Move as early, and call it dead only later.** Not built. The counter would be right, and the stragglers would be lost all the same.
- **Wait while the rate is above its average of the last half second.** Dropped on paper: a path that died 500 ms into a steady load would still get the wait.
- **Wait while a surge is unreported.** Built, in `lanes/surge.go`. A beat in which the link sends twice its usual bytes, and 16 KiB more, gives
  a check up to 300 ms longer, until the peer has reported those bytes. A steady load, and a lone packet of a backed-off TCP, get no wait.

The other two causes were plain faults, and are mended: a report that has not reached the mark now raises the round trip, and reported data counts as heard.

## Figures

| Runs with a healthy lane declared dead | Before | After |
|---|---|---|
| `TestSurgeIntoADeepQueueKillsNoLane`, 200 seeds | 160 | 0 |
| Real daemons, on a busy machine | 24 of 265 | 0 of 132 |

The simulation's failover scenarios passed 60 seeds each, before and after. The three changes were not measured apart.

## What it costs, and what is left

A path that dies with a surge in flight is left up to 300 ms later. A queue that another host fills at once is still taken for a dead
path if it is longer than about 120 ms.
