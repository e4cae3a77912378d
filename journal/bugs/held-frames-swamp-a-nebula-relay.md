# Held frames leave in one burst, which a Nebula relay's socket may not take

**Found by** the `clients3` tester, a model. Script: `clients3-held-frames-swamp-nebula-relay`. Promises C4, O13.

**How it showed.** At 3,000 datagrams of 1,200 bytes a second and 30 ms a hop, a renewal of the sender lost up to 126, in the socket of an untuned 1.11.1 relay. With a `listen.read_buffer` of 16 MiB it lost none.

**Cause.** `Relay.HandOff` wrote all the frames of [a hold](renewal-behind-a-nebula-relay-loses.md) at once. We had thought that they passed the pacer. They did go through it, but at its 60,000 a second.

**Fix.** Four leave each millisecond, or as many as end the release in 0.5 s. Each later frame joins the queue and pushes one out, so the queue shrinks at any rate. The script loses nothing.

**A regression.** The `vloss` tester, a model, opened a direct path to a Nebula during a release (`vloss-direct-step-loses-held-frames`), and 1 to 2 s were lost. The drain's test waited behind the frames
for longer than its limit, so the move was forced. Such a drain now has 1.5 s more. In simulation the close of a replaced tunnel also passed the frames, by the direct path.
It now waits for the drain: `TestNebulaThatWakesToADirectPathLosesNoHeldFrames`.

**Cost.** The pair's delay takes up to 0.5 s to fall back. A relay with a default socket that waits for a core still overflows, as it does with no hold.

**Test.** `TestHeldFramesLeaveInOrderAndAFewAtATime`, in `internal/plane`. It replaces a test with a real relay and a default socket, which failed in most runs on starved cores.
