# Memory under chaos

Under `lanelab chaos` a daemon's resident memory rose about 1 MiB a minute, and kills kept every process too young to show where that ends.

**No leak was found.** The growth is send buffers reaching their high-water marks, and a little of it the firewall's table filling.
Both have bounds. On paths of 50 Mbit/s, resident memory [levelled off](#two-longer-lives) at about 51 MiB after 35 minutes. On paths of 200 Mbit/s it was still rising
after 41, at 85 MiB, or 73 [with scratch pointers cleared](#clearing-the-scratch-pointers), but it [levelled off in a later run](#with-held-datagrams-freed).

## A run of 45 minutes

Commit `11d9c16`, seed 4101, six hosts on 8 paths of 50 Mbit/s, on 4 shared vCPUs. The chaos run was altered to spare two Laneway hosts, A and B,
and to kill the rest more often: 202 kills, 134 pauses or partitions, and 597 path faults. A made 383 tunnels and B 335. The record was not used to judge promises.

Each was read every 30 s. B was made to collect first, so its heap is the live heap. A was left to its own collections.

| Minute | A resident, MiB | B resident, MiB | B live heap, MiB | B's tracked flows | Goroutines, each |
|---|---|---|---|---|---|
| 1 | 42.5 | 37.9 | 9.7 | 378 | 36 |
| 6 | 49.5 | 44.4 | 14.0 | 1,918 | 36 or 37 |
| 12 | 55.8 | 46.0 | 14.5 | 3,533 | 37 |
| 20 | 61.6 | 49.8 | 17.1 | 3,434 | 37 |
| 30 | 61.6 | 52.7 | 18.7 | 3,544 | 37 |
| 40 | 63.3 | 54.7 | 20.2 | 3,423 | 37 |
| 44 | 63.7 | 55.8 | 21.2 | 3,637 | 37 |
| 52, after 7 idle | 56.7 | 54.8 | 20.8 | 1,689 | 37 |

- From minute 1 to 12, A grew 1.2 MiB a minute and B 0.7. From minute 20 to 44, A grew 0.09 and B 0.25.
- Tracked flows level off at 12 minutes, which is the firewall's TCP timeout. Descriptors stayed at 172 under load.
- No other table grew. The largest counts in the first and second halves were 7 and 8 tunnels, 30 and 31 indexes, 12 and 13 timers, and 134 and 132 inbound flows.

## What grows

The default heap profile samples every 512 KiB, which is too coarse here. A second run, at `b279869`, used `GODEBUG=memprofilerate=4096`. From minute 10 to 20,
A's live heap grew by 1,165 kB: 1,004 kB in `parcel.extend`, 114 kB in the firewall's table, and at most 25 kB at any other site.

A parcel holds one batch's sealed datagrams, and keeps its array for the next. Each sending thread keeps two, and a `sync.Pool` has the rest. An array grows
only when its parcel meets a larger batch than before, which gets rarer with time. A batch ends at about 300 kB, and the number of threads is fixed by the cores.

To tell that from parcels that leak, B was run with a build that dropped every array over 8 KiB after sending.

| Build, at minute 10 | Held by `parcel.extend` | Live heap |
|---|---|---|
| As released, on A | 7,621 kB | 17,527 kB |
| Large arrays dropped, on B | 4,854 kB | 14,541 kB |
| The same, and scratch pointers cleared, on B | 936 kB | 10,765 kB |

**A wrong guess.** Dropping the arrays was expected to free nearly all of it, and did not. Old arrays were still pointed to from scratch space: the UDP writer's 128 iovecs,
a writer's list of datagrams, and a parcel's trains. All three were cleared together, so their shares are not known. Each is of bounded length, and is overwritten by the next batch as large.

Trimming would save under 10 MiB here, but would put allocation back on the packet path. Its cost in speed was not measured.

## Two longer lives

Commit `9d72c36`, unaltered, with six hosts on 4 shared vCPUs for each run. Each seed was found by searching `chaos.Schedule` for one that never kills `laneway2`.
That host still met pauses, partitions, path faults and its peers' restarts.

```sh
export GODEBUG=memprofilerate=32768
lanelab chaos --seed 2100187 --duration 55m --path-mbit 50 --real-clients --record slow.json
lanelab chaos --seed 184267 --duration 42m --path-mbit 200 --record fast.json
```

`VmRSS` and `laneway status --json` were read once a minute. The heap includes garbage. A heap profile, which forces a collection, was taken
every 5 minutes in the first run, and at minutes 20 and 41 in the second.

| Minute | 50 Mbit/s: resident, MiB | Heap, MiB | 200 Mbit/s: resident, MiB | Heap, MiB |
|---|---|---|---|---|
| 1 | 39.6 | 11.2 | 44.5 | 14.3 |
| 10 | 44.8 | 13.0 | 61.8 | 24.1 |
| 20 | 49.1 | 15.2 | 67.5 | 27.2 |
| 30 | 49.3 | 15.6 | 73.1 | 31.0 |
| 35 | 50.9 | 16.6 | 77.8 | 33.2 |
| 41 | 51.2 | 15.8 | 84.6 | 33.0 |
| 50 | 51.1 | 15.9 | | |
| 55 | 51.7 | 16.1 | | |

- **At 50 Mbit/s it levelled off.** From minute 35 to 55 every reading lay between 50.2 and 51.9 MiB, and the live heap between 16,038 and 16,966 kB.
- **At 200 Mbit/s it did not.** From minute 20 to 41 it grew 0.8 MiB a minute. The live heap grew by 6,281 kB: 5,004 kB in `parcel.extend`, and under 300 kB at any other site.
- Arrays of 104 kB or more went from about 75 to 109 in that time. The 24 threads' own parcels account for 48 at most. The rest must be in the pool, in pacers, or
  behind the scratch pointers described above; which was not measured.
- Descriptors stayed at 172. Goroutines went from 37 to 39 and to 40, as the pump started helpers, which it keeps. No table had a trend after minute 12.

The second run held all five promises. The first broke the fourth once: TCP from a Nebula 1.11.1 host stalled for 9.2 s at 40m10s, while a path with 30% loss,
a blackhole and a flapping path followed one another with overlaps. The other four held.

## Clearing the scratch pointers

`9a147fa` clears all three after each send. The run at 200 Mbit/s was repeated once, on the same seed, and held all five promises.

| Resident, MiB, at minute | 1 | 10 | 20 | 30 | 35 | 41 |
|---|---|---|---|---|---|---|
| Before | 44.5 | 61.8 | 67.5 | 73.1 | 77.8 | 84.6 |
| After | 43.5 | 58.4 | 66.0 | 68.4 | 72.6 | 73.3 |

Growth after minute 20 fell from 0.8 to 0.35 MiB a minute. The rest is taken to be the high-water marks, and was not profiled. The second run took no heap profiles, which the first had.
Speed did not suffer. These are medians of 3 seeds in Gbit/s, for three turns each of `9d72c36` and `d9ef61c` on an idle VM:

| Case | Before | After |
|---|---|---|
| `main` | 18.0, 18.2, 18.4 | 18.5, 18.3, 18.6 |
| `unshaped8` | 42.3, 46.9, 46.7 | 47.7, 43.4, 49.8 |
| `flows1000` | 24.5, 28.6, 26.6 | 28.1, 26.7, 30.3 |
| `stock-peer` | 1.10, 1.29, 1.26 | 1.30, 1.25, 1.42 |
| `udp64`, in Mpps | 2.77, 3.13, 2.90 | 3.00, 2.92, 3.13 |

## With held datagrams freed

```sh
lanelab chaos --duration 41m --hosts 4 --path-mbit 200 --faults paths --seed 5201
```

No host is killed in that run. `VmRSS` and the descriptors of both Laneway hosts were read once a minute, before and after [a fix](bugs/held-datagrams-are-never-freed.md).

| Resident, MiB, at minute | 1 | 10 | 20 | 30 | 40 | 55 |
|---|---|---|---|---|---|---|
| fb40f2c, run for an hour | 65, 65 | 88, 85 | 98, 89 | 103, 91 | 109, 99 | 118, 110 |
| 85ff2ed | 53, 53 | 66, 66 | 69, 64 | 67, 63 | 68, 64 | |

**At 85ff2ed it is level from minute 10**, and descriptors stayed at 779. That run held every promise, over 30.8 million datagrams.

The two differ in more than the fix. The first shared three cores with builds and tests, so its backlogs were longer, and the second had six. The first also broke two promises,
with 686 misses of the 3 s, and 19 reports of reordering toward Nebula. The 8 of those that were printed came about a second after a change of routes. It kept no record, so none was traced.

## With links that fail, NATs and a relay

```sh
lanelab chaos --duration 42m --hosts 7 --path-mbit 20 --faults paths,links --seed 423892488
```

This ran at aef924b, on three cores. The first two hosts have two links each.

| At minute | 1 | 10 | 21 | 31 | 41 |
|---|---|---|---|---|---|
| Resident, MiB | 42, 39, 40, 39 | 49, 45, 44, 45 | 51, 47, 45, 45 | 53, 48, 47, 47 | 54, 49, 48, 49 |
| Descriptors of the first two | 1,061, 1,035 | 1,297, 1,291 | 1,341, 1,339 | 1,348, 1,348 | 1,351, 1,350 |

The other two stayed at 779 or 780 descriptors. Memory still rose by about 0.1 MiB a minute at the end, and no profile was taken to say why. [Fast churn](#under-fast-churn) then showed no leak.

Over 16.4 million datagrams, promise 4 broke 24 times, all with Nebula: five TCP stalls of 3.2 to 4.0 s, and 19 UDP flows that went on losing. The other promises held.
Between Laneway hosts the longest wait was 1.7 s.

## Under fast churn

`loss4-churn-soak` ran seven hosts for 32 minutes on one core, at 4da4872, with light UDP on ever new flows and firewall timeouts of 20 s. Three Laneways lived throughout: a lighthouse and relay, a direct host and a relayed one.
The fleet met 2,595 renewals, 3,533 `close` commands, 2,409 reloads, 613 restarts, 914 changes of dead paths, and 2,076 rounds of `status`, `ping` and metrics. Profiles used `GODEBUG=memprofilerate=1024`.

| At minute | 2 | 14 | 22 | 32 |
|---|---|---|---|---|
| Live heap, MiB | 6.4, 6.1, 5.8 | 6.9, 6.2, 7.0 | 6.8, 6.4, 7.0 | 7.1, 6.6, 6.9 |
| Resident and anonymous, MiB | 17, 17, 17 | 22, 22, 22 | 23, 22, 23 | 25, 22, 28 |

**No leak was found.** From minute 6 to 32 no site grew by more than 48 kB in the first two hosts. Goroutines ended at 22, as they began, and descriptors at 446.

Resident memory still rose by about 0.2 MiB a minute on average, unevenly, while the live heap was level. So that rise is not objects that are kept. What it is was not measured, and here the profiler's own tables add to it.
The run had no heavy transfers, NATs or second links.
