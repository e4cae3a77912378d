# Trains that take time to leave

This follows [shared fabrics](shared-fabrics.md#what-is-left). Figures are means of the share of the ideal, from the simulation unless stated, and ± is the standard error of a difference.
*Drawn* networks here were drawn as the lab's `random` draws them, so that a seed could be run in both. `simbench random` has other draws.

## The problem

On real daemons, one pair on drawn networks had a 5th percentile of 66, where 0.1.0 had had 89 on other seeds.

- **It was no regression.** On the same 100 seeds of `simbench random`, 0.1.0 has a mean of 97.1 and a 5th percentile of 85, and 409eaad has 97.7 and 88. On 12 networks of policers, real daemons gave 82 and 79.
- **The ideal is steady, and no tunnel is not.** Run again on the same 100 farms with other hashes, the ideal falls over 5% below itself on 1, and no tunnel on 31.
- **The simulation did not show the miss.** On 19 policers with 1 ms of jitter it gave 95, and real daemons 50 to 75, which is what hashing gives. Nearly all their moves were for "shared a bottleneck".

A real train takes a millisecond or two to leave, and the simulated one took none. With 20 µs for each probe, the simulation gave 64 on that network.
Two probes that leave far apart keep their order on any paths of about one length, and jitter marks both as delayed. So they scored as sharing, every candidate seemed taken, and lanes chased each other.

## What was kept

| Change | Case | Before | After |
|---|---|---|---|
| Keeping order scores only for probes that left within 300 µs | That network, 6 seeds | 65 | 97 |
| | 16 networks of policers, twice each | 79 | 88 |
| | `calls` with slow trains, p90 | 20 ms | 1.1 ms |
| The base waits for new transfers to leave it | `skew-tcp` with BBR, 30 seeds; 0.1.0 has 74 | 62 | 90 |
| The best spare is probed through its probation, if a lane would take it | `slow-paths` with BBR, 60 seeds | 92 | 98 |

The base had been moving to the shortest path with the new transfers still on it. BBR kept that round trip of 0.2 ms, and then had 3 Mbit/s on a lane of 40 ms.

All three together, on seeds that nothing was tuned to:

| Case | Seeds | Before | After | 0.1.0 |
|---|---|---|---|---|
| 14 or more policers | 39 | 77 | 90 (±2.7) | |
| `skew-tcp` with BBR | 20 | 68 | 99 (±5.5) | 77 |
| Drawn networks; 5th percentile | 100 | 98.4; 83 | 99.1 (±0.5); 87 | |
| `farm`; 5th percentile | 100 | 94.3; 84 | 93.8 (±0.3); 80 | |
| `night60` | 6 | 93.6 | 93.2 (±1.3) | |
| **Real daemons**, drawn networks with policers | 12 | 79 | 94 | 82 |
| Real, `trunk40` with CUBIC | 8 | 82 | 83 | |
| Real, `wan40` and `main`, medians in % of capacity | 5 and 10 | 94 and 96.6 | 93 and 96.9 | |
| Real, `reroute`, median time to 95% | 4 | 0.6 s | 0.8 s | |

The last row is the price: each train scores fewer pairs. The gain with BBR is not confirmed on real daemons, as `skew` overloaded the 10 cores that we had. It gave 60, 71 and 64% of capacity, each with a range of 50.

## What failed

| Attempt | Result |
|---|---|
| A limit of a quarter of the probes' wait, in place of 300 µs | As good on policers, but equal queues still seem one, and `calls` stays at 17 ms |
| 600 µs | `reroute` is as quick as before, but the 19 policers fall from 97 to 89 |
| The lanes' own paths side by side in every other train | `reroute` +0.8 ±0.7, `trunk40x2` −2.3 ±2.2 |
| A burst of full-size probes to find an idle policer | −5 ±2.5. A busy bucket often has tokens, as its flows are waiting for a timeout |
| A flow that resumes restarts only its own lane's wait to settle | +2.3 ±0.6 on the policers that it was tuned to, and −1.3 ±1.4 on fresh ones |
| Turns are paid for by all lanes' goodput, not the fastest's | +1.5 ±1.2, and +0.9 ±1.0 on fresh ones |
| Add lanes as soon as a crowded one is policed | −1.0 ±1.0 |
| Judge a policed lane by its mean over 1 s | −0.9 ±1.1 |
| A lane may take an idle lane's path | `farm` −0.3 ±0.3 |
| Turns that only look for a faster path come last in the budget | `farm` +0.3 ±0.3 |
| Rates settle in 80 ms and 4 round trips | `farm` −0.2 ±0.3 |
| A wait under a 25th or a tenth of the round trip holds no lane back | Farms over 15 ms +0.5 ±0.6, `trunk40` +0.9 ±0.8 |

## What is left

- **Farms, and CUBIC on long paths, are not short of probes.** Traces show a busy server's trains being refused, but ten times the budget gives `farm` +0.2 ±0.2.
  Even a free train every third of a round trip gives only 92 → 95 on `trunk40`, and 92 → 94 on long farms. A window that an early collision has cut stays small wherever it moves.
  Farms under 15 ms whose connections last are at 99, and those whose connections come and go at 94.
- **Two or three policers with CUBIC** can do worse than no tunnel. Our reading is that a lane's rate swings by more than a move's price, so it tries a path that its neighbour has.
- **Policers at 2.5 Gbit/s** were not mended. In one trace the lanes ended on seven paths of eight, yet no path averaged over 75%, and each recovery resent about 160 segments. That points at bursts more than at placement.
