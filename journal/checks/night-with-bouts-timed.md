# The night with bouts and the first window, timed

900 real daemons on a VM of 32 vCPUs that ran nothing else, by `lanelab night`. The builds took turns on seeds 9201 to 9203. No run had a failure. Up to 9% of some cores was stolen.

## The table

The limit is each phase's bytes at what its trunks carry: 12.2 to 12.9 s, 6.0 to 6.2 and 6.0.

| | Scenes | Frames | Caches | The night |
|---|---|---|---|---|
| e3a2b90a, times the limit | 1.29, 1.21, 1.26 | 2.39, 1.77, 1.85 | 2.96, 2.91, 2.67 | 1.98, 1.76, 1.75 |
| **702f9687** | 1.24, 1.17, 1.24 | 1.39, 1.33, 1.42 | 2.58, 2.54, 2.53 | 1.60, 1.54, 1.60 |
| Half done, s | 7.8–8.3 | 5.5–6.1 | 9.8–10.0 | |
| 90% | 13.0–13.1 | 7.2–7.7 | 15.2–15.5 | |
| The last | 15.1–15.3 | 8.0–8.8 | 15.2–15.5 | |
| Computing; waiting for a core, % | 2; 87–95 | 2; 98 | 46–47; 26–31 | |
| Waiting for the trunk; the window, % | 2–6; 1–5 | 0; 0 | 0; 22–27 | |
| Why the last were last | No core | No core, and 0 to 5 of 90 stalled | A file on one path | |
| Dropped, %, and by e3a2b90a | 0.7–1.1; 7.9–12.9 | 1.3–6.9; 2.8–3.0 | 0–0.2; 0–0.3 | |
| Calls' slowest 1%, ms, likewise | 437–560; 615–979 | 704–1,123; 680–1,018 | 20–22; 15–21 | |
| Jobs that stalled for 3 s, likewise | 0–2; 10–103 | 1–46; 25–47 | 0; 0 | |
| CPU-seconds a Gbit: filer; render | 1.9–2.1; 3.9–4.0 | 2.6; 4.8–5.3 | 2.1–2.2 | |

In scenes and frames the render hosts' cores are 87 to 97% busy, so they wait for this machine. Unstriped caches wait for one path, which allows no less than 2.4.

## A change that stalled the scenes

Scenes had taken 1.20 to 1.26 at three earlier commits, with 0 to 3 stalled jobs. At ff770a20 they took 1.41 and 2.15, with 105 and 1,316. Each of five suspects was then taken out of it alone.

| Taken out | Times the limit | Stalled jobs, of 1,788 |
|---|---|---|
| Nothing | 1.44 | 130 |
| Sparing every retransmission | 1.63 | 825 |
| Three changes to bouts | 1.68 | 1,083 |
| Two changes that act only with `lanes.early_ack` | 1.27 | 2 |
| Moves after a trunk's own overflows | 1.32, then 1.44, 1.53, 1.78, 1.61 | 9, then 671, 1,129, 1,233, 972 |
| **Withdrawing the first window's route at a crowd** | 1.29, then 1.32, 1.29, 1.25, 1.24 | 4, then 118, 7, 1, 1 |

The fault spares about one run in six, so one run of each cleared two innocents. **Wrong guess:** the moves, which seemed the only suspect that could stall a thousand jobs. Four more runs of each, in turn, settled it.

746eae47 was reverted. Why it stalls was not traced. It had about 900 daemons change a route in the same second, on one kernel, so it may be this lab's alone. The one run with 118 says that something else may remain.
Without it frames drop more: 1.3 to 6.9%, against 1.2 and 1.5.

## Other nights, with that fault still in

One run each at 28a288bb, with up to 8% stolen.

| | Times the limit |
|---|---|
| Striped frames as the first phase, and then caches | 2.02, with 274 stalled jobs; 1.23 |
| Half on Nebula and a path dead: scenes; frames | 1.41; 1.68 |
| Scenes beside 16 plain CUBIC transfers | 1.41, with 6.0% dropped |
| Frames from render hosts on e3a2b90a; to filers on it | 1.79; 1.58 |
