# Open: a flow of bursts can stay on a narrow path for over 3 s

**Found by** [the last check](../last-check.md)'s tester, a model: `final4-bursts-stay-on-a-narrow-path`.

**How it showed.** Between two Laneways, seven paths of eight turned narrow. A flow that sent 30 long datagrams twice a second lost everything for 3.2 s, in one run of three. Steady flows stalled for under a second. b7a7fb0 stalled for 4.5 s.

**The cause was not traced, and no fix was tried.**

**Test.** `TestBurstsLeaveSevenNarrowPaths`, an expected failure. It has the 3 seeds of the first 40 that stall, for 4.5 to 6 s.
