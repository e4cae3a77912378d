# Open: a small hub moves hundreds of Nebula tunnels slowly

**Found by** [the drill](../../docs/scale.md) of 900 hosts (K27).

**How it shows.** In the simulation, 450 Nebulas each send a hub four datagrams a second, and three paths of eight die. If the hub's machine carries 10,000 datagrams a second, 94 flows stall for over 3 s. With no such limit all resume within 2 s.

**Cause.** Not found. We guessed that the searches fill the hub's queue, which is then taken for overload and narrows them. But no change to them mattered:

| Tried | Flows that stall, against 95 |
|---|---|
| No narrowing in a crowd | 95 |
| Always narrow | 99 |
| 42 ports in place of 126 | 98 |
| Rounds at least 150 ms apart | 92 |
| Both of those | 87 |
| No limit from the budget | 104 |

The drill's 440 pairs that did not meet were not simulated. Half of them were two Nebulas, and all had one Nebula server on a saturated machine.

**Test.** `TestHubLeadsACrowdOfNebulasOffThreeDeadPaths`, an expected failure.
