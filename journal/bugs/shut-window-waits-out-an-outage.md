# Open: TCP waits after an outage in which its reader caught up

**Found by** a tester, which is a model: `t-core-shut-window-waits-out-an-outage`.

**How it shows.** A reader is behind, with its window shut, as a cut of 20 s begins, and catches up during it. TCP then waits 8.9 to 10.1 s after the cut, in 6 runs of 6 between two Laneways. Other lengths gave up to 14.9 s.

**Cause.** The one update that opens the window is lost, and the sender's window probes have backed off. Linux undoes only the back-off of a retry for an ICMP error, so [that cure](slow-after-an-outage.md#fixed-the-timeout-no-longer-grows) does not reach it.

**No fix was built.** These were thought through:

| Idea | Why not |
|---|---|
| Keep the sealed update as a tail for longer | It dies with the tunnel, after about 10 s. One that also acknowledges data would teach TCP a long round trip |
| Send the update, or the last probe, again on the new tunnel | It may have arrived, and a packet must not come twice |
| Give the reader's kernel a made-up window probe while its peer is silent, so that it sends a fresh update | The likeliest cure. It puts a TCP segment in the peer's name on the device, and needs each flow's last window, on the packet path |

**Test.** `TestAShutWindowOpensInTimeAfterAnOutage` is an expected failure, on the real kernel. The simulated TCP's reader never falls behind.
