# Partly open: a sender that was paused for over 30 s lost its backlog

**Found by** the `record2` tester, a model: `record2-paused-sender-loses-backlog`. No release has it.

**How it showed.** After SIGSTOP for 34 s, 1,116 queued datagrams were dropped at the receiver as `unknown_index`.

**Cause.** The receiver [closes a silent sender's lanes](receiver-drops-a-paused-sender.md). The sender wakes, and empties its queues onto them before it can be told.

**Fix.** A daemon that finds 28 s between its sweeps keeps all flows to the base for 2 s (`plane/pause.go`). The script loses nothing.

**Tried first.** The closed lanes went on receiving for ten minutes. That lost nothing either, but kept a killed sender's indexes, which `TestLanesOfAKilledSenderEnd` forbids.

**Left.** A sender of an earlier release still loses that backlog.

**Test.** `TestSenderLosesNoBacklogToLanesThatClosedDuringItsPause`, in `internal/sim`.
`TestReleaseLosesNoBacklogToLanesThatClosedDuringItsPause`, in `e2e`, is an expected failure: a real b7a7fb0 loses 1,098 datagrams. Paused for 30.4 s, it lost none.
