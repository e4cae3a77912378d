# The main job at b36cb23, timed in turn with da8302b

Lossy, long and relayed paths gain twofold or more. **Clean `main` may have lost about 5 to 10%**, and `main-policer` is still far from full. [The first has since been traced](../clean-lan.md).

## Method

Plain builds (`CGO_ENABLED=0`) took turns, da8302b first, three times each, on a VM with 32 EPYC vCPUs that ran nothing else. b36cb23's `lanelab` measured both:

    lanelab bench CASE -b laneway=BINARY --seeds 1

Each trial had a fresh seed, which was not kept. All 72 passed their checks of the bytes.

1. `main`, `main-loss` and `main-policer` with `--seconds 6`, then `main-wan`, each alone on the machine. The first three count from idle.
2. `relay2`, `relay60`, `shallow` and `loss40` side by side, under `taskset` with 8 cores each.
3. The other four likewise. The two `conns` cases had `--seconds 8`, and at b36cb23 `--set lanes.stripe=true`.

All other settings and lengths were the defaults, so b36cb23 had windows on.

**The VM's host was busy.** The first row is how long the vCPUs waited for it, summed over a run of about 75 s. Only da8302b's second run and b36cb23's third were quiet. The wait in each case is not known.

## Every run, in order

| Case | Figure | da8302b | b36cb23 |
|---|---|---|---|
| | vCPUs' wait, s | 51, 3, 173 | 42, 306, 9 |
| `main` | % of capacity | 78.7, 99.1, 67.8 | 94.1, 92.8, 88.1 |
| `main-loss` | | 14.1, 18.4, 10.4 | 97.7, 97.1, 95.9 |
| `main-policer` | | 50.7, 62.7, 48.4 | 73.0, 78.1, 66.4 |
| `main-wan` | | 29.1, 40.8, 21.6 | 86.6, 82.9, 93.3 |
| `relay2` | | 12.2, 12.2, 12.2 | 86.6, 73.3, 85.5 |
| `relay60` | | 12.2, 12.2, 11.6 | 84.5, 71.6, 81.5 |
| `shallow` | | 40.5, 55.0, 28.9 | 94.0, 41.6, 98.0 |
| `loss40` | | 11.2, 12.9, 11.8 | 101, 97.2, 92.9 |
| `conns/1/10ms` | | 12.5, 12.5, 12.5 | 103, 99.3, 103 |
| `conns/1/loss` | | 4.67, 4.85, 4.73 | 102, 91.9, 102 |
| `spread-warm` | | 39.9, 37.5, 33.8 | 97.7, 87.2, 85.5 |
| `files80` | | 45.6, 46.0, 44.1 | 65.6, 60.6, 66.0 |
| `main` | Gbit/s | 14.4, 18.2, 12.4 | 17.3, 17.0, 16.2 |
| `main-loss` | | 2.59, 3.37, 1.91 | 17.9, 17.8, 17.6 |
| `main-policer` | | 9.30, 11.5, 8.88 | 13.4, 14.3, 12.2 |
| `main-wan` | | 5.33, 7.47, 3.97 | 15.9, 15.2, 17.1 |
| `main` | Gbit for each CPU-second | 2.01, 2.45, 2.29 | 2.11, 2.28, 1.92 |
| `main-loss` | | 1.32, 1.72, 1.02 | 2.20, 2.32, 2.07 |
| `main-policer` | | 2.06, 2.70, 2.05 | 2.57, 2.72, 2.18 |
| `main-wan` | | 1.65, 2.29, 1.64 | 2.20, 2.19, 2.17 |
| `files80` | s to the end | 15.3, 15.2, 15.8 | 10.6, 11.5, 10.6 |

Capacity allows for Nebula's framing, and ours is lighter, so a share can pass 100.

## What is not settled

- **`main`.** In the two quiet runs, b36cb23 had 88% against 99%, and spent 28% more CPU on each byte. None of its runs reached the 97 to 100% that windows [had earlier](windows-timed.md).
  Its median is the higher one only because of da8302b's two runs on a busy host. One quiet run each does not prove a regression, and no cause was sought.
- **`shallow`** had 41.6% in the run with the longest wait. The host is the likely cause, but that was not tested. In the ten cases other than this and `main`, b36cb23's worst goodput beat da8302b's best.
- **The relay cases** kept 5.7 to 7 of their 8 cores busy at b36cb23, so the lab may have limited them.
