# The night with tamed waves, timed

900 real daemons on a VM of 32 vCPUs that ran nothing else, by `lanelab night`. 39112f58, the same with `lanes.stripe`, e3a2b90a and no tunnel took turns on the fresh seeds 10992 to 10994. No run had a failure.
39112f58's default runs lost up to 2% of some cores to neighbours. Two of e3a2b90a's lost up to 13 and 26%, and the first striped one 26% in its frames.

## The table

The limit is each phase's bytes at what its trunks carry: 12.5 to 12.6 s, 6.0 to 6.3 and 6.0.

| Times the limit | Scenes | Frames | Caches | The night |
|---|---|---|---|---|
| **39112f58** | 1.17, 1.13, 1.20 | 1.15, 1.13, 1.17 | 2.52, 2.54, 2.55 | 1.50, 1.47, 1.52 |
| With `lanes.stripe` | 1.20, 1.13, 1.16 | 1.24, 1.18, 1.21 | 1.26, 1.20, 1.27 | 1.23, 1.16, 1.20 |
| e3a2b90a | 1.30, 1.25, 1.31 | 2.32, 2.58, 1.82 | 2.93, 2.61, 2.86 | 1.95, 1.91, 1.82 |
| No tunnel | 1.18, 1.08, 1.14 | 1.29, 1.36, 1.24 | 3.99, 4.00, 2.67 | 1.89, 1.85, 1.54 |

| 39112f58 | Scenes | Frames | Caches |
|---|---|---|---|
| Half done, s | 7.3–7.5 | 4.6–4.8 | 9.8–9.9 |
| 90% | 11.3–11.5 | 6.3–6.5 | 15.1–15.3 |
| The last | 14.2–15.0 | 7.0–7.1 | 15.1–15.3 |
| Computing; waiting for a core, % | 1–2; 35–49 | 1; 77–81 | 45–47; 27 |
| Waiting for the trunk; the window; the peer, % | 30–39; 18–22; 2–3 | 8–11; 9–11; 1 | 0; 26–27; 0 |
| Why the last 90 were last | 48–85 had twice the median's bytes, and 2–33 no core | 89 had no core | A file on one path |
| The busiest trunk: idle until its 90%; after; headers and repeats, s | 0.6–0.9; 0.7–1.8; 0.3 | 0.5–0.6; 0.2–0.3; 0.2 | 9.0; 0; 0.2 |
| Cores, % busy: the filer's; the render hosts' | 60–66; 83–88 | 80–81; 84–86 | 49–54; 24–25 |

| Scenes; frames | 39112f58 | Striped | e3a2b90a | No tunnel |
|---|---|---|---|---|
| Dropped, % | 0.7–1.5; 2.6–3.0 | 0.6–1.7; 2.0–3.6 | 7.2–8.0; 3.0–3.8 | 5.1–6.6; 4.7–5.7 |
| TCP resent, % | 4.1–4.3; 6.0–6.4 | 4.5–4.8; 4.9–7.1 | 9.7–10.1; 9.1–10.3 | 6.3–6.7; 6.9–7.2 |
| Calls' slowest 1%, ms | 142–238; 326–387 | 262–331; 408–598 | 610–731; 687–1,124 | 54–90; 42–50 |
| Jobs that stalled for 3 s | 0; 0 | 0; 0–7 | 6–13; 19–71 | 0–2; 0 |
| CPU-seconds a Gbit: the filer | 1.6–1.7; 2.2 | 2.1; 2.2–2.6 | 2.0; 3.2–3.6 | |
| Render hosts | 3.1–3.3; 3.6–3.7 | 3.6–3.7; 4.0–4.4 | 4.8; 6.9–7.6 | |

## What is left

- **Unstriped caches are 9 s of the 12 beyond the limit.** A flow keeps to one lane, and the largest file needs 2.4 times the limit on one path.
- **Frames drop over 2% after scenes.** As the first phase they [dropped 1.3 to 1.7%](../waves.md).
- **Slow calls** [wait for a core](../waves.md) at the render hosts' daemons, and are seldom lost.
- **Striped caches** keep the smaller sites' five cores 84 to 87% busy.

## The earlier rig agrees on the time

It ran fb7038bc, which has the same daemon, on three other seeds. No connection failed, and no byte was wrong.

| | Scenes | Frames | Caches | The night |
|---|---|---|---|---|
| Times the limit | 1.13, 1.24, 1.23 | 1.22, 1.29, 1.18 | 2.49, 2.50, 2.48 | 1.48, 1.57, 1.52 |
| Dropped, % | 0.8–2.5 | 0.6–5.8 | 0.1–0.3 | |
| Calls' slowest 1%, ms | 252–462 | 607–1,675 | 18–19 | |
| CPU-seconds a Gbit: filer; render | 1.9; 3.4 | 1.9–2.0; 4.3–4.5 | 2.5–2.7 | |

Its frames are about 7% longer, and its calls up to five times as slow. It runs the traffic [at the daemons' priority](../night.md#the-stalls-were-the-labs), which we take to be the cause.

## Untidy nights

fb7038bc on fresh seeds, with up to 2% stolen. **No other build took turns with it.** No run had a failure.

| | Times the limit | Dropped, % | Stalled jobs; the longest, s |
|---|---|---|---|
| Half on Nebula and a path dead: scenes | 1.21, 1.19, 1.16 | 5.4 | 27–58; 11.0 |
| Frames | **1.77, 1.60, 1.60** | 5.6–9.7 | 0–2; 4.4 |
| Scenes beside 16 plain CUBIC transfers, which got 264–296 Mbit/s | 1.44, 1.35, 1.40 | 3.8–5.5 | 4–7; 4.4 |
| Scenes with two slow paths, which alone account for 1.29 | 1.48, 1.34 | 2.5–2.8 | 1–3; 4.1 |
| Scenes with the filer killed for 1 s | 1.37 | 2.7 | 447; 12.9 |

Nebulas' uploads are outside the budget, and their frames are the worst of these.

## Beside 0cae06f4

b986bd93 took turns with it on seeds 30291 to 30293, with up to 30% of some cores stolen from both. Between them lie [waves](../waves.md), [a trunk's paths](../paths-of-a-trunk.md) and [less CPU](../night-cpu.md), whose entries have each change's own gain.

| Scenes; frames | 0cae06f4 | b986bd93 |
|---|---|---|
| Times the limit | 1.33, 1.21, 1.33; 2.08, 1.56, 2.20 | 1.15, 1.13, 1.22; 1.21, 1.20, 1.17 |
| Dropped, % | 0.8–1.2; 1.0–2.4 | 0.5–1.1; 1.9–3.6 |
| Calls' slowest 1%, ms | 409–562; 690–1,310 | 222–291; 386–404 |
| Stalled jobs | 2–28; 6–113 | 0–3; 0 |
| CPU-seconds a Gbit at render hosts | 4.2–4.3; 5.4–5.9 | 3.3–3.5; 3.8–3.9 |

So the newer build also loses far less to a noisy machine. Its frames drop more, as its senders are no longer held back by their cores.
