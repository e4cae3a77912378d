# Lane windows, timed in turn with da8302b

Plain builds on 32 EPYC vCPUs that ran nothing else, with `lanelab bench CASE --seeds 1`, a fresh seed for each run, and `lanes.windows: true`. Each cell has all three runs.
The cases on slow paths ran eight at a time, on four cores each. Those at 20 Gbit/s and over ran alone, for 4 s.

| Case | Figure | da8302b | fa2481e |
|---|---|---|---|
| `loss10` | % of capacity | 39, 38, 39 | 102, 102, 102 |
| `loss40` | | 13, 13, 12 | 101, 101, 101 |
| `main-loss` | | 19, 22, 18 | 51, 58, 38 |
| `shallow` | | 46, 51, 54 | 80, 91, 90 |
| `policers` | | 88, 87, 100 | 102, 100, 102 |
| `spread-warm` | | 35, 38, 34 | 75, 38, 56 |
| `files80` | | 57, 58, 45 | 67, 68, 62 |
| `main` | | 96, 101, 100 | 98, 98, 97 |
| `main` | Gbit for each CPU-second | 2.41, 2.74, 2.87 | 2.26, 2.75, 1.79 |
| `unshaped8` | | 2.40, 2.37, 2.45 | 2.59, 2.80, 2.42 |
| `policers` | | 0.92, 0.92, 1.06 | 0.40, 0.38, 0.39 |
| `unshaped8` | Gbit/s | 36.3, 35.9, 32.1 | 38.3, 35.3, 36.3 |
| `flows1000` | | 32.0, 32.4, 29.3 | 29.5, 30.4, 27.5 |
| `calls` | Median ms | 3.1, 3.0, 2.6 | 2.9, 2.7, 3.8 |
| `share/100ms/1v1` | The others' % of an equal share | 117, 98, 101 | 176, 173, 173 |
| `share/20ms/1v1` | | 54, 36, 52 | 123, 118, 94 |
| `share/20ms/8v1` | | 57, 52, 59 | 93, 123, 109 |
| `share/20ms/late` | | 105, 94, 95 | 87, 88, 89 |
| `share/2ms/1v1` | | 70, 57, 77 | 77, 87, 80 |
| `share/2ms/4v4` | | 74, 69, 69 | 95, 96, 96 |
| `share/2ms/8v1` | | 56, 52, 50 | 87, 102, 104 |
| `share/policer/1v1` | | 97, 90, 98 | 72, 93, 83 |
| `share/policer/8v1` | | 100, 97, 86 | 77, 71, 72 |

Capacity allows for Nebula's framing, and ours is lighter, so a share can pass 100.

**Why they were not turned on by default at that commit.** Behind a queue of 100 ms our transfer keeps a quarter of its share. Behind a policer others keep under 80% of theirs.
`main-loss` had been 92, 90 and 87 at 7510852, where `flows1000` collapsed to 6 Gbit/s, so no commit had yet shown both. `main`'s cost in CPU varied from nothing to a third.

## Again, at ea4a67c

Six runs of 4 s in turn. The machine's host was busy: its vCPUs waited for 15 to 95 s in all but one run of each build, the fifth. So only large differences count.

| Case | da8302b | Windows off, the default | Windows on |
|---|---|---|---|
| `main-loss`, % of capacity | 16, 17, 9, 12, 19, 17 | | 93, 60, 72, 96, 94, 93 |
| `main`, % of capacity | 82, 97, 46, 62, 99, 93 | 92, 86, 86, 81, 99, 85 | 97, 99, 100, 98, 99, 99 |
| `main`, Gbit for each CPU-second | 2.26, 2.21, 2.02, 2.12, 2.44, 2.35 | 2.26, 2.18, 2.40, 2.16, 2.46, 2.23 | 1.93, 1.94, 2.04, 2.16, 2.27, 2.07 |
| `unshaped8`, Gbit/s | 19.6, 32.2, 11.7, 21.1, 37.2, 24.3 | 25.1, 35.0, 32.5, 34.2, 36.9, 27.2 | |
| `single`, Gbit/s | 5.2, 7.0, 5.1, 6.2, 8.4, 7.6 | 6.3, 7.9, 8.2, 8.2, 8.1, 7.5 | |

With default settings nothing differs beyond the noise, but one doubt remains. In the quiet runs here and at d97e128, `single` had 8.1, 9.0 and 8.8 Gbit/s against da8302b's 8.4, 9.9 and 10.0.
[The default qdisc](../bugs/shaper-cannot-be-added.md) was not the cause. [Later runs](../hundred-gigabits.md) found no regression.
