# What the fixes after 0.2.0 cost

A model timed c13b3fe5 in turn with 74acca17, on 32 idle EPYC vCPUs, with Go's cipher. Each build ran this three times, on fresh seeds:

```sh
lanelab bench main main-loss unshaped8 single -b laneway=PATH --seeds 1 --seconds 5
```

| Median (range) | Gbit/s at 74acca17 | At c13b3fe5 | Gbit per CPU-second, before and after |
|---|---|---|---|
| `main` | 18.4 (18.4–18.4) | 18.1 (18.1–18.4) | 2.31, 2.72 |
| `main-loss` | 18.2 (17.9–18.2) | **17.6 (16.7–17.7)** | 2.39, 2.61 |
| `unshaped8` | 37.3 (37.2–37.9) | 37.8 (36.7–37.9) | 2.71, 2.73 |
| `single` | 10.3 (10.0–10.5) | 10.1 (9.9–10.3) | 3.17, 3.09 |

The new build also has f53a75df, which saved CPU, so the last column may hide a cost. No fix was timed by itself.

`main-loss` is slower in every run, and why is not traced. An earlier sitting, at 371ef0e9, gave 17.8 (17.6 to 17.9) against 18.1 (18.1 to 18.3).
[A gateway's cost](../forwarded-flows.md#cost) is from that sitting.

## At 1c395371

The same method, after the fixes to fragments, handovers and relays. The sandbox's host was busy: each run of 22 s waited 35 to 89 s for its vCPUs in all.

| Gbit/s, each run in turn | 74acca17 | 1c395371 |
|---|---|---|
| `main` | 16.2, 16.1, 15.3 | 17.8, 17.0, 18.2 |
| `main-loss` | 13.2, 16.7, 17.6 | **12.5, 16.7, 12.7** |
| `unshaped8` | 23.4, 31.2, 37.1 | 31.0, 26.5, 33.2 |
| `single` | 8.2, 9.0, 8.3 | 9.5, 9.4, 9.8 |

That is too noisy to show a small cost, but `main-loss` has the lower median for the third time. None of these cases has a relay or a Nebula, where most of those fixes act.

## At 5ed00297

The same method, on an idle host, with five runs of each. The fixes to narrow links, first gaps, longer paths, gateways and relays are in.

| Median (range) | Gbit/s at 74acca17 | At 5ed00297 | Gbit per CPU-second, before and after |
|---|---|---|---|
| `main` | 18.3 (18.1–18.4) | 18.1 (18.1–18.3) | 2.38, 2.72 |
| `main-loss` | 18.0 (16.7–18.2) | **17.6 (17.1–17.8)** | 2.40, 2.60 |
| `unshaped8` | 37.6 (35.1–38.5) | 37.4 (35.4–38.7) | 2.74, 2.74 |
| `single` | 10.5 (9.6–11.1) | 10.6 (9.7–10.9) | 3.26, 3.24 |

`main-loss` has the lower median for the fourth time, by 2%, though the slowest run was 74acca17's. What the fixes cost a relay, or a Nebula's peer, was not timed.

## At d53101e7

The same method, with five runs of each. The fixes to a window's queue, memory, shut windows, gateways and a relay's holds are in. Later commits change only held window updates, small hosts' tables and the control path.

| Median (range) | Gbit/s at 74acca17 | At d53101e7 | Gbit per CPU-second, before and after |
|---|---|---|---|
| `main` | 18.2 (17.2–18.4) | 18.3 (17.7–18.4) | 2.39, 2.68 |
| `main-loss` | 17.9 (17.1–18.1) | **17.8 (17.5–17.9)** | 2.47, 2.66 |
| `unshaped8` | 38.3 (36.9–38.8) | 38.4 (**34.0**–40.4) | 2.80, 2.83 |
| `single` | 10.5 (10.0–11.1) | **10.1 (9.8–11.3)** | 3.21, 3.10 |
| `flows1000` | 34.6 (34.0–36.3) | 35.0 (33.0–35.4) | 1.73, 1.74 |

Five runs at eef16a9b, part way, gave `main-loss` 17.8 (16.7–18.0) against 18.1 (18.0–18.1), `unshaped8` 38.5 (34.4–38.9) against 39.1 (37.1–40.5), and the same medians to within 1% for `main` and `single`.
So `main-loss` costs 1 to 2%. `unshaped8` fell to about 34 in three of these ten runs, each with 12 busy cores for 14, and in none of 74acca17's. That is not traced.

These cases have no relay and no Nebula. [A Nebula's transfers that overflow a path](../bugs/tcp-stalls-with-nebula.md) and [a host with little memory](../bugs/memory-limit-ends-a-sender.md) were timed in their own files, on shared cores.
