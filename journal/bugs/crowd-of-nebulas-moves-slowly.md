# Partly open: a small hub moves hundreds of Nebula tunnels slowly

> **Open: flows take over 3 s to resume.** A crowd of Nebulas is slow to get past many dead paths.

**Found by** [the drill](../../docs/scale.md) of 900 hosts (K27).

**How it shows.** In the simulation, 450 Nebulas each send a hub four datagrams a second, and three paths of eight die. If the hub's machine carries 10,000 datagrams a second, 94 flows stall for over 3 s. With no such limit all resume within 2 s.

**First guess.** We guessed that the searches fill the hub's queue, which is then taken for overload and narrows them. But no change to them mattered:

| Tried | Flows that stall, against 95 |
|---|---|
| No narrowing in a crowd | 95 |
| Always narrow | 99 |
| 42 ports in place of 126 | 98 |
| Rounds at least 150 ms apart | 92 |
| Both of those | 87 |
| No limit from the budget | 104 |

The drill's 440 pairs that did not meet were not simulated. Half of them were two Nebulas, and all had one Nebula server on a saturated machine.

**Cause,** from a trace of each late tunnel. The searches were only a part of the load. Each tunnel also proved for itself that its peer was not just losing packets: 8 probes on each spare, 8 to 32 tests on the old path, and after the move a test every 50 ms.
That is over 100 datagrams for each of 270 tunnels, where the hub has 8,000 a second to spare. Its queue then dropped parts of those runs, which began again. Cutting any one part left the queue as full.

| Change, each on top of the last | Late flows, on seed 1 |
|---|---|
| None | 106 |
| While over 8 Nebulas are silent, light tunnels send no extra tests for loss | 110 |
| If a path has also been found dead in the last 2 s, they move with no trial | 11 |
| Their rounds try 3, 3, 4, 8 and 16 ports | 7 |
| And none while a port has answered | 1 |

**Wrong guesses.** The runs of seven probes looked like the screening for a lossy path, but judging a mute path dead changed nothing (106). Forgetting the usual loss, so that fewer lost tests make a verdict, gave 4 in place of 1.

**Left.** A light flow from a Nebula is tested only a second after it stops, and the hub's queue still holds 0.2 s. With that last attempt in place, eight seeds had 0 to 6 late flows.

**Test.** `TestHubLeadsACrowdOfNebulasOffThreeDeadPaths` allows 25, and takes any for an expected failure.
