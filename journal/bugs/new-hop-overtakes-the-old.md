# A Nebula's frames on a relay's new hop overtook those on the old

**Found by** a developer, a model, with `audit-chaos` seeds 88112 and 88113. Their faults dropped nothing.

**How it showed.** About 2.5 s after a renewal of our relay, or of the Nebula behind it, the far Laneway dropped 15 to 25 ms of that Nebula's data as `late`: 32 datagrams in 88113, and 16 datagrams and 47 segments in 88112.

**Cause,** from the capture of 88113. The logs of 88112 have the same steps.
1. The relay made a new tunnel with the Nebula, whose frames stayed on the old one.
2. The relay then searched, and moved both tunnels to another port, "as the path stopped answering", although frames came by it all along. Why is not traced.
3. It asked for the relay entries on the new hop in the same instant. The Nebula roamed from a path of 59 ms to one of 44 ms, and took the new entries within a millisecond.
4. A relay waited for a hop's old path only at a gap in that hop's counters. The new hop has its own, so it passed the new frames on first. The far host waits 2 ms at a first gap, and dropped the rest.

Step 4 is by reading, and the test shows that it is enough.

**Fix** (`plane/relay_way.go`). The header inside a frame is in clear, and its counter runs on from hop to hop. A Nebula's entries for one target share the newest that has been passed on.
Frames by another entry are set aside until theirs is the next, for 100 ms at most. That also covers a Nebula that roams by itself, or goes back to its old hop.
If the pair's own tunnel has changed too, no counters compare. They then wait the 100 ms, or 10 ms if both hops have one path. What another path brings later still is dropped if the far host is a Nebula.

**The same mistake at an end.** A Nebula relay also takes its new hop at once, and the relayed tunnel waited only 10 ms for the old one. It now waits 100 ms, if there is a gap.

**Not chosen.** To ask for the entries only once a move's old path has drained: Nebula also asks by itself. A longer wait at the far host would delay every first loss, and a Nebula there keeps no order.

**Cost.** A loss at the change, or a Nebula's renewal on another path, delays the hop's frames once by up to 100 ms. A relay takes one more lock for each batch of a Nebula's frames.
An upgrade forgets the counter until the next frame.

**Tests,** in `internal/plane`, each of which failed before: `TestNebulasFramesOnANewHopWaitForThoseOnTheOld`, `TestNebulasNewTunnelOnANewHopWaitsForTheOldHopsPath`, `TestRelayDropsWhatANebulasOldHopBringsTooLate`
and `TestNebulaRelaysFramesOnANewHopWaitForThoseOnTheOld`.

Both seeds were run once more, and lost nothing from the Nebula. Each still lost some packets between its two Laneways, which was not traced.
