# What 10,000 light peers cost a hub

[Later figures](hub-targets.md) replace these.

## The problem

`lanelab crowd` with 10,000 peers at 056a777, three runs each. The targets are for two cores.

| | 2 cores | 8 cores | Target |
|---|---|---|---|
| All up, s | 9.0, 7.7, 7.2 | 8.6, 5.7, 6.1 | 4 |
| CPU while pinged, % | 68 to 77 | 99 to 128 | 35 |
| Memory, MB | 322 to 334 | 351 to 363 | 200 |
| A path dies: peers silent for over 3 s | 0, 0, 0 | 2, 0, 0 | 0 |
| The longest silence, s | 2.89 to 2.94 | 3.38 (seed 820966056), 3.02, 2.99 | 3 |
| Silent peers with da8302b | 2,733, 1,208, 1,653 | 1,148, 1,363, 1,208 | |

## The changes

| Cause | Change |
|---|---|
| Key exchange was a quarter of a crowd's arrival | CIRCL's X25519 |
| With 10,000 timers, each comparison was a cache miss | A shallow heap that holds the deadlines |
| One trim after a burst let the heap grow back to 1.5 times what is live | A trim whenever a calm host has garbage |
| An upgrade's successor had nothing to do until all peers were saved | Peers are saved as they are sent |

## What each gains

667f8328 took turns with the same code less all four changes, on a quiet VM of 32 cores. The hub had two, with 10,000 peers and `--watch 5s`.

| | With the four | Without | Target |
|---|---|---|---|
| All up, s | 8.8, 8.6, 10.0 | 7.7, 8.1, 10.5 | 4 |
| Pinged, % of a core | 94, 81, 98 | 76, 87, 92 | 35 |
| Idle, % | 7.8, 6.5, 6.9 | 6.1, 6.2, 7.8 | 2 |
| MB, then | 302, 294, 309 | 296, 299, 298 | 200 |
| An upgrade's pause, s | 0.56, 0.41, 0.43 | 0.33, 0.40, 0.40 | 0.25 |
| Control delay in `top`, s | 0.02, 0.04, 0.02 | | 0.1 |
| A path dies: peers silent for over 3 s | **21**, 0, 0 | | 0 |
| The longest silence, s | **3.72**, 2.57, 3.00 | | 3 |
| 1,000 join: all up, s | 5.8, 4.8, 6.0 | | 2 |
| All have pulled, s | 12.7, 6.3, 6.5 | | |
| A running transfer's stall, s | 0.07, 0.06, 0.08 | | 1 |

**Together they gain nothing that so short a crowd can show.** Only the first column's upgrade followed `top` and a dead path, which may count against it. So the other three were measured alone, in turns, on six cores of a busy VM.

| Change | Measure | With | Without | Decision |
|---|---|---|---|---|
| CIRCL | `BenchmarkBase`, µs for an answer | 168, 223, 204 | 316, 252, 298 | Kept. That is 0.9 of an arrival's 17 CPU-seconds |
| | `BenchmarkAnswerLane`, µs | 60, 88, 96 | 135, 103, 133 | |
| The timers' heap | `BenchmarkFireAndSet`, ns with 30,000 | 328, 262, 255 | 377, 355, 428 | Kept, though 0.1 µs is next to nothing beside a ping's 90 |
| Trims | MB after 100 s of pings from 5,000 peers, with both hubs running at once | 175, 170, 172 | 211, 205, 201 | Kept. The heap takes a minute to grow back |
| Streamed upgrade | The pause above | | | Reverted, and [later adopted](hub-upgrade.md) with a cheaper encoding. On two cores there was little to overlap |

In a profile of 600 that joined 6,000, the data path had 57%, the control goroutine 23%, the collector 9% and key exchange 4%. The pings leave a hub with 10,000 only one core for all that.

## Against da8302b

On the quiet VM, a dead path left 1,392, 1,423 and 2,098 of da8302b's peers silent for over 3 s, and the upgrade that followed failed each time. That lost its other figures.
So it took three turns with 34b45a8e on the busy VM. **The peers had only four cores there, and ran up to 1 s late** in arrivals and joins.

| | 34b45a8e | da8302b |
|---|---|---|
| All up, s | 8.8, 8.7, 8.0 | 1,661 to 2,263 peers had no answer in 20 |
| Pinged, % of a core | 101, 105, 78 | 176, 171, 172, and not yet settled |
| Idle, % | 5.8, 5.7, 5.3 | 9.8, 9.9, 8.9 |
| MB, then | 322, 295, 296 | 521, 512, 521 |
| A path dies: the longest silence, s | 3.02, 2.97, 2.73 | |
| An upgrade's pause, s | 0.48, 0.49, 0.49 | |
| 1,000 join: all up, s | 2.6, 1.9, 2.2 | |

Why the join was quicker there was not traced. Late peers spread the load, and the code had [one fix](bugs/late-hub-fails-over-slowly.md) and [two more](busy-server-timed.md#two-tests-made-strict-again).
