# Open: waves of dead paths can stall busy hosts for 4 s

**Found by** [end-to-end runs on busy cores](../intermittent-failures.md#what-is-left) (K14): three paths die, then four others, then all but one, for 4 s each and 1 s apart.

**How it shows.** In the simulation, one of the two hosts is paused for up to 200 ms twice a second. Of 200 seeds, 4 stalled a flow for 3.4 to 4.0 s. With no pauses, the longest of 40 was 2.6 s, which is too few to show that the pauses matter.

**Cause.** Not traced, and no fix was tried. It outlives the [mended search](search-skips-the-lanes-paths.md). With seven paths dead any search misses now and then, and pauses lengthen its rounds.

**Test.** `TestBusyHostsOutliveThreeWavesOfDeadPaths` has those four seeds, as expected failures. A change to path control redraws them, so a run that shows nothing is no proof of a fix.
