# One pause of a hub slowed its failovers for seconds

**Found by** the `t2` tester, a model: `t2-short-pause-narrows-failover`. Promise 4.

**How it showed.** A hub with 60 peers was stopped for 1.5 s. A second after its return six paths of eight died, and 46 flows of 120 were silent for over 3 s. With 0.2.0, 24 were.

**Cause.** Each tunnel sampled the one pause, so the host's lag went to its limit, and faded over 5 s. Since 0.2.0, a lag at its limit also narrows the searches at both ends, until 3 s after.

**Fix** (`lanes/lag.go`). A stop of over 0.7 s is forgotten 0.7 s later, unless something that came after it was late too. Searches widen again once the lag has gone. In the script no flow now waits for over 1.9 s.

**Not chosen.** One sample for each pause. A hub that is stopped again and again needs its lag to rise at once.

**What is left.** Shorter pauses fade as before: see [the late hub](late-hub-fails-over-slowly.md).

**Test.** `TestOnlyPausesThatRecurLeaveALag`.
