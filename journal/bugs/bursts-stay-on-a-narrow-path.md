# A flow of bursts stayed on a narrow path for over 3 s

**Found by** [the last check](../checks/last-check.md)'s tester, a model: `final4-bursts-stay-on-a-narrow-path`.

**How it showed.** Between two Laneways, seven paths of eight turned narrow. A flow that sent 30 long datagrams twice a second lost everything for 3.2 s, in one run of three. Steady flows stalled for under a second. b7a7fb0 stalled for 4.5 s.

**Cause.** Each burst took the next idle lane, and had to lose its packets there. A failover does probe the idle lanes, but with short probes, which a narrow path answers.

**Wrong guess.** That the evidence faded between bursts.

**Fix.** When a lane leaves a narrow path, every other is checked at full size.

**Result.** No stall of over 3 s in 80 seeds, where there were 4. The flow loses no less in all: 149 packets in eight faults, against 136.

**Test.** `TestBurstsLeaveSevenNarrowPaths`, whose three seeds stalled for 4.5 to 6 s before.
