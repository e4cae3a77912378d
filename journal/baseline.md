# The baseline

Commit **5efdba6** is the first that ran the main job. Later versions are measured against it.

Its first run, beside the rival on one seed, for 3 s each, on a 32-vCPU AMD EPYC VM:

| Case | Baseline | Rival |
|---|---|---|
| 8 transfers, 8 paths of 2.5 Gbit/s | 18.7 Gbit/s, 7.5 times one path | 9.15 |
| 8 transfers, unshaped | 63.9 | 34.0 |
| 1 transfer, unshaped | 11.1 | 7.33 |

Alternating with commit cedfbb3 on an idle and slower VM of the same size, three runs each:

| Case | Baseline | cedfbb3 |
|---|---|---|
| Main job, 10 s, Gbit/s | 18.3, 18.7, 18.9 | 18.8, 18.8, 18.9 |
| The same, Gbit for each CPU-second | 1.61, 1.62, 1.59 | 2.38, 2.38, 2.48 |
| 8 unshaped | 39.1, 42.2, 44.9 | 40.8, 46.1, 45.8 |
| 1 unshaped | 8.34, 8.15, 8.68 | 12.4, 12.8, 12.6 |
| 64-byte UDP, Mpps | 2.80, 2.87, 3.08 | 2.81, 3.09, 3.13 |
| Requests beside 4 transfers, p99 ms | 4.8, 5.3, 5.2 | 2.7, 1.8, 2.9 |
| 16 hosts pulling, Gbit/s, each on its own seed | 18.2, 15.1, 16.2 | 14.6, 14.9, 15.4 |

The last row is worse. It varies with the seed's largest file, and [a later table](checks/earlier-figures.md#other-cases) has it on more seeds.

On 5 seeds of 3 s the baseline ran the main job byte-exact at a median of 18.5 Gbit/s (18.4 to 18.6), which is 8 times one path's 2.3.

To build it: `git worktree add ../baseline 5efdba6 && go build -C ../baseline -o laneway ./cmd/laneway`.
