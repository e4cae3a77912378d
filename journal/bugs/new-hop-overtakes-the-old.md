# Open: a Nebula's frames on a relay's new hop overtake those on the old

**Found by** a developer, a model, with `audit-chaos` seeds 88112 and 88113. Their faults dropped nothing.

**How it showed.** About 2.5 s after a renewal of our relay, or of the Nebula behind it, the far Laneway dropped 15 to 25 ms of that Nebula's data as `late`: 32 datagrams in 88113, and 16 datagrams and 47 segments in 88112.

**Cause,** from the capture of 88113. The logs of 88112 have the same steps.
1. The relay made a new tunnel with the Nebula, whose frames stayed on the old one.
2. The relay then searched, and moved both tunnels to another port, "as the path stopped answering", although frames came by it all along. Why is not traced.
3. It asked for the relay entries on the new hop in the same instant. The Nebula roamed from a path of 59 ms to one of 44 ms, and took the new entries within a millisecond.
4. A relay waits for a hop's old path only at a gap in that hop's counters. The new hop has its own, so it passed the new frames on first. The far host waits 2 ms at a first gap, and dropped the rest.

Step 4 is by reading, and the test shows that it is enough.

**Not tried,** as it was found at the end of the work.
- To ask for the entries only once a move's old path has drained. This is the smallest.
- To hold a new entry's first frames for the difference in delay, as `ranking.lead` does for a Nebula's own data. This would also cover a Nebula that roams by itself.

A longer wait at the far host would delay every first loss.

**Test.** `TestNebulasFramesOnANewHopWaitForThoseOnTheOld` in `internal/plane`, an expected failure.
