# The first build with trains and trunks, timed in turn with e3a2b90a

732b4da6 and e3a2b90a took turns on a 32-vCPU EPYC VM that ran nothing else, with the release's cipher and 732b4da6's `lanelab`. Each cell has three fresh seeds, in order.
Neighbours took up to 15% of some cores in the first seed's night, and at most 4% in the other nights. No night had a failure.

**Frames are much faster. Scenes and caches are not, and beside plain TCP the new build is far slower.**

## The night at 900 hosts

Seeds 22789 to 22791.

| | e3a2b90a | 732b4da6 |
|---|---|---|
| Scenes, times the limit | 1.32, 1.23, 1.29 | 1.26, 1.21, 1.42 |
| Frames | 1.88, 2.25, 2.23 | **1.40, 1.28, 1.29** |
| Caches | 2.84, 3.01, 2.91 | 2.77, 3.11, 3.21 |
| The night | 1.82, 1.91, 1.95 | 1.66, 1.69, 1.84 |
| Dropped in scenes, % | 12.1, 7.1, 7.7 | 0.6, 0.9, 0.8 |
| Dropped in frames, % | 3.2, 2.5, 2.9 | 2.9, 1.1, 7.7 |
| Jobs that stalled in scenes, of 1,788 | 113, 12, 7 | 20, 39, 25 |
| In frames | 47, 27, 30 | 11, 2, 6 |
| The longest stall in caches, s | 0.2, 0.1, 0.2 | 0.5, 2.8, 2.8 |

In every crowded phase the render hosts' shared cores were a limit, and 81 or more of the last 90 hosts had waited for one. The stalls in caches are new, and were not traced.

## Striped, and beside plain TCP

Seeds 31941 to 31943, with `--set lanes.stripe=true --phases frames,caches`, and with `--plain 16 --phases scenes`.

| | e3a2b90a | 732b4da6 |
|---|---|---|
| Striped frames, times the limit | 3.08, 2.13, 2.36 | 1.34, 1.42, 1.40 |
| Striped caches | 2.62, 2.63, 1.82 | 2.72, 2.34, 2.05 |
| Dropped in those, % | 0.1, 0.2, 0.2 | 2.5, 7.5, 4.6 |
| Scenes beside 16 plain transfers on each of two trunks | 1.45, 1.35, 1.48 | **2.37, 2.99, 2.24** |
| The plain transfers together, Mbit/s | 232, 209, 215 | 741, 898, 660 |
| Jobs that stalled | 12, 12, 10 | 194, 312, 233 |

- **A budget yields far too much to TCP.** [The simulation](../trunks.md) had shown 1.6 to 2.3, and real daemons are worse. This is the largest loss against the release.
- **Striped caches are not clearly slower than the release's,** as [one earlier run](../night.md) had suggested, though they drop more. Both builds are far from the 1.2 that the earlier rig gave e3a2b90a, which was not traced.

## One pair

Seeds 22789 to 22791.

| | e3a2b90a | 732b4da6 |
|---|---|---|
| `main`, Gbit/s | 18.1, 18.5, 18.7 | 18.3, 18.3, 18.4 |
| `main-loss` | 18.0, 17.6, 17.3 | 17.6, 17.2, 18.2 |
| `unshaped8` | 38.8, 42.1, 45.2 | 39.4, 41.2, 44.5 |
| `single` | 10.1, 10.3, 11.9 | 10.2, 10.7, 12.1 |
| `rpc-idle`, median µs | 565, 607, 539 | **646, 653, 596** |
| Its slowest 1% | 966, 971, 870 | 1,020, 1,113, 992 |

Transfers are level. An idle call is 8 to 14% slower on each seed, which was not traced.
