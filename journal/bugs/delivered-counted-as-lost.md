# Delivered data can count as lost (open)

**Found by** the `record2` tester, a model: `record2-delivered-counted-as-lost`. b7a7fb0 has it too.

**How it shows.** The way back is cut for 6 s, and the stream ends meanwhile. All 4,000 datagrams arrive, and both hosts count 1,095 as lost.

**Cause.** What no report has covered counts as lost once the search gives up, and the counter never falls.

**Tried.** Counting it only after a later report. The script then passed, but in simulation a cut of both ways counted none of 2,000 real losses, which is the commoner fault.
Probably a new tunnel takes over when the cut heals, so the old one hears no report. The sender cannot tell the two cuts apart without one.

**Test.** `TestDataThatCouldNotBeReportedIsLostOnlyIfItWas`, in `internal/lanes`, has both cuts. The first is an expected failure.
