# Both ends had found a path, and neither moved

> **Open: flows take over 3 s to resume.** With most paths dead, an idle host's search is slow.

**Found by** a model's simulation, while it tested [the gate](../gate.md). Promise B4. It was in da8302b too.

**How it showed.** With seven paths of eight dead, both hosts had an answered probe within 0.8 s, and the flow still stalled for 9 s.

**Cause.** A host moves only once a full-size probe is echoed. Echoes went by the base's path, which was dead, and back along the newest probe's path, which works one time in eight.
A search's probes carry only the four latest echoes, and later probes had pushed the wanted one out. So each round was a fresh draw, and the rounds grow apart.

**Fix.** While the base may have failed, echoes also take one path that our own search has had an answer on. That is one more datagram for each report.

| 500 runs of an idle pair, at a round trip of 20 ms | Median stall | Over 3 s |
|---|---|---|
| Before | 0.41 s | 3 |
| After | 0.33 s | 3 |
| Before, with data waiting at the gate | 0.75 s | 10 |
| After, with data waiting at the gate | 0.57 s | 3 |

Doing so only once the base has surely failed gave 0.41 s and 3, or 0.57 s and 4 at the gate. It sent a paused hub no fewer datagrams.

**Left.** Those three lasted for the 9 s of the run, and were not traced. It is about the share that `path.Shared` accepts: a silent peer is tried on 42 ports, and then on two in each round.

Measured again, 7 seeds of 1,500 miss, where 44 ports that all take dead paths would explain 4. A peer that hears nothing does not search, so only more ports would help, and `TestPausedHubIsLeftInPeace` leaves no room for them.
A peer could say in its Hello that it has few others, and so can bear a wide search. That was not built, as it changes the wire and does nothing for hubs.

**Test.** `TestBothEndsMoveToTheOnePathThatEachHasFound` took 2.2 s on one seed of three and failed on the others. It now takes 0.2 s.

**Still open.** `TestIdlePairFindsTheOnePathOfEightThatIsLeft` shows what is left, as an expected failure. It did so on 5 seeds of 1,000.
