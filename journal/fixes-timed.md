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
[A gateway's cost](forwarded-flows.md#cost) is from that sitting.
