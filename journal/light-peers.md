# What 10,000 light peers cost a hub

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

The gain of each is not recorded here yet, and none has been timed in turn with da8302b.
