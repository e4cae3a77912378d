# Proving a path before taking it by choice

Follows [the chaos check with no excuses](strict-chaos.md#forty-fresh-seeds), which asked only for one full-size probe.

## The problem

Between Laneway hosts, CI's chaos run mostly failed in one way: a slow UDP flow still lost packets over 3 s into a fault. The flow had left the degraded path in time, or had never been on it, and then *landed* there.
Transfers leave a lossy path at once, so it has no queue, and looks the best of all. One probe passes a path that loses 30% seven times in ten.

`busyFleet`, in `internal/sim/failover_degraded_test.go`, has the run's four Laneway hosts and its load. Each of its eight paths is degraded in turn, for 4 s.

## What was tried

| Change | Result | Kept |
|---|---|---|
| A path must answer 12 small probes in a row, and then a full-size one. Each lane has its own back-off for tests of loss | The 99th percentile of a flow's time on a lossy path fell from 4.2 s to 1.0. The two were not measured apart | Yes |
| A base that is dropping packets excuses a lane from that proof, unless the lane has just failed it | Seeds of 60 with a flow on the lossy path after 2.5 s: from 6 to 4, which is within the noise. It ended the case that was traced | Yes |
| 18 probes, not 12 | 4 of 60 again | No |
| For a slow flow, the 12 are 20 ms apart. If its lane has gone, it waits on the base | With quick flapping, on 50 seeds, flows on that path in the fault's third second fell from 15 to 5, and in the fourth from 10 to 2. Each half has a test that fails without it | Yes |
| The same pace for the scheduler's moves | Not built. It would add 260 ms to each move of a transfer, and for a minute after any failure those already need half a second of answers | No |

## Wrong guesses

- We took the landings that were left on lossy paths for lucky proofs, of which there is one in 100. A longer run showed that they were not: a false failover, or the excuse above, had made them. Each lasted under 0.5 s.
- Spacing the probes at first seemed to gain nothing. Most landings in that count were the scheduler's, before the fleet's first failure had put any path on probation. The figures above leave out the first two faults.

## What is left

A lane that is given a path as it opens, or in a failover, asks only for two answers. A transfer of over 4 Mbit/s takes an idle lane unproved.

The first version of the wait on the base missed the very case that it was built for, which failed again in 1 run of 48: when a better link returns, a lane has a new path within milliseconds, before its flow's next review.
Flows now leave a lane as soon as it has no path. The base's own return to that link is still proved by one burst.
