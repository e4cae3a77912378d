# Held frames leave in one burst, which a Nebula relay's socket may not take

**Found by** the `clients3` tester, a model. Script: `clients3-held-frames-swamp-nebula-relay`. Promises C4, O13.

**How it showed.** At 3,000 datagrams of 1,200 bytes a second and 30 ms a hop, a renewal of the sender lost up to 126, in the socket of an untuned 1.11.1 relay. With a `listen.read_buffer` of 16 MiB it lost none.

**Cause.** `Relay.HandOff` wrote all the frames of [a hold](renewal-behind-a-nebula-relay-loses.md) at once. We had thought that they passed the pacer. They did go through it, but at its 60,000 a second.

**Fix.** Four leave each millisecond, or as many as end the release in 0.5 s. Each later frame joins the queue and pushes one out, so the queue shrinks at any rate. The script loses nothing.

**Cost.** The pair's delay takes up to 0.5 s to fall back. A relay with a default socket that waits for a core still overflows, as it does with no hold.

**Test.** `TestHeldFramesLeaveInOrderAndAFewAtATime`, in `internal/plane`. It replaces a test with a real relay and a default socket, which failed in most runs on starved cores.
