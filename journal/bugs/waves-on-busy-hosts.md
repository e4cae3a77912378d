# Waves of dead paths could stall busy hosts for 4 s

**Found by** [end-to-end runs on busy cores](../checks/intermittent-failures.md#what-is-left) (K14): three paths die, then four others, then all but one, for 4 s each and 1 s apart.

**How it shows.** In the simulation, one of the two hosts is paused for up to 200 ms twice a second. Of 200 seeds, 4 stalled a flow for 3.4 to 4.0 s. With no pauses, the longest of 40 was 2.6 s, which is too few to show that the pauses matter.

**Cause**, inferred from what helps. Pauses lengthen a search's rounds, and 16 of its 42 ports waited for the sixth, which then left too late.

| Ports in each round | Stalls in 600 fresh seeds | Misses [into a NAT](nat-and-most-paths-dead.md), of 200 | Kept |
|---|---|---|---|
| 2, 4, 4, 6, 10, 16 | 18 | 90 | |
| 2, 4, 8, 12, 10, 6 | 1 | 103, as the first four rounds pass the limit of 22 sessions and repeat ports | No |
| 2, 4, 6, 10, 14, 6 | 2 | 90 | Yes |

Rounds of 16 after the sixth gained nothing.

**Cost.** A peer that pauses for a second gets up to 10 more probes from each busy peer. A longer pause costs no more than before.

**Test.** `TestBusyHostsOutliveThreeWavesOfDeadPaths` requires three of those four seeds, which failed before. A change to path control redraws them all. After one such change, one of 1,700 seeds stalled, for 3.9 s.

**That no longer shows.** Of 2,400 seeds, the longest stall is 2.0 s. No fix was aimed at it and it was never traced, so it is among the [sightings](../sightings.md). The test now requires its seed too.
