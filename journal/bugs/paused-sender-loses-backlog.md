# A sender that was paused for long lost its backlog

**Found by** the `record2` tester, a model: `record2-paused-sender-loses-backlog`. No release has it.

**How it showed.** After SIGSTOP for 34 s, 1,116 queued datagrams were dropped at the receiver as `unknown_index`.

**Cause.** The receiver [closes a silent sender's lanes](receiver-drops-a-paused-sender.md). The sender wakes, and empties its queues onto them before it can be told.

**Fix.** A sender that was paused for 27 s closes its own lanes (`lanes/pause.go`), while its backlog waits at [the gate](../gate.md).
An earlier fix kept all flows to the base for 2 s after such a pause. It lost nothing either, but was a rule of its own in the data path.

**Tried first.** The closed lanes went on receiving for ten minutes. That lost nothing either, but kept a killed sender's indexes, which `TestLanesOfAKilledSenderEnd` forbids.

**Left.** A sender of an earlier release still loses that backlog.

**Test.** `TestSenderLosesNoBacklogToLanesThatClosedDuringItsPause`, in `internal/sim`.
`ReleaseLosesNoBacklogToLanesThatClosedDuringItsPause` (a test that went with [the older builds](../older-builds.md)), in `e2e`, is an expected failure: a real b7a7fb0 loses 1,098 datagrams. Paused for 30.4 s, it lost none.

## A peer that is sending gave the tunnel up

**Found by** the `record4` tester, a model: `record4-pause-of-13-s-loses-backlog`. Release b7a7fb0 has it too.

**How it showed.** Two hosts of this build send each other 20 datagrams a second. One is paused for 13 s, and all 260 that it had queued are lost. Traffic then resumes. With a silent peer, none is lost.

**Cause.** The peer's data goes unanswered, so it tests the tunnel, and removes it after `timers.pending_deletion_interval`. The sender wakes, and empties its queues onto that tunnel.

| Tried, on real daemons | Result |
|---|---|
| A Laneway peer has two checks more to answer, as a relayed one has | Nothing is lost at 13 s. But that only moves the limit by 10 s, keeps a dead peer's tunnel twice as long, and overrules a documented timer |
| A daemon that wakes from a pause of 10 s waits 0.5 s, or 2 s, before it reads its device | 270 and 300 are lost. The wait was in a worker that reads sockets too, which probably kept the peer's new handshake waiting |

Neither was kept.

**Fix.** After a pause of 4 s, each peer's packets wait at the gate until its tunnel has answered a test or been replaced. Real daemons lost 0 of 331, against 260 of 330.

**A second bug beside it.** The same run lost 10 datagrams the other way, before and after. The peer's redial timed out 0.5 s after its tunnel had ended, and took with it the packets that had only begun to wait.
Packets that came after a handshake began now get one of their own.

**Tests.** In `internal/sim`: `TestSenderLosesNoBacklogToATunnelThatEndedDuringItsPause`, `TestPausedSenderLosesNoBacklogWhateverItsPeerHasDone` (123 to 232 lost before), `TestPausedSenderBehindARelayLosesNoBacklog` (100)
and `TestPacketsForAPausedPeerOutliveAHandshakeThatBeganBeforeThem` (10). In `e2e`: `TestPausedSenderLosesNoBacklogToATunnelThatHasEnded`.
