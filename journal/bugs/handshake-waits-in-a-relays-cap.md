# A relayed pair's handshake waited in the relay's full cap

**Found by** the `vloss4` tester, a model. Script: `vloss4-restart-waits-behind-stale-frames`. Promises C7 and H12.

**How it showed.** A stream of 8 Mbit/s overfilled a relay's cap of 0.5 or 1. Its receiver crashed and was back at once. Between Nebulas both ways then stopped, once for all 22 s that were left of the run. Between Laneways the stream stopped for about 4 s.

**Cause.** All of a pair's frames are one flow, so the handshake waits behind up to 1 MiB for the lost tunnel, or is dropped with it.

**Failed attempts.**

- Handshakes skipped the queue. In four runs of the script the way back resumed within 0.5 s, but the stream took up to 6.9 s.
  The relay cannot check an inner header, so by reading one peer could also have taken most of the cap from the others.
- Handshakes were a flow of their own. In six runs the way back resumed within 1.5 s, and the stream within 3.3 s.
  But in one of eight runs with renewals under a full cap, 33 packets from a Nebula 1.11.1 to a Laneway arrived out of order, and none did in eight without the change.
  With no fault but the full cap, two Laneway pairs of six also made ten tunnels in 75 s, where each had made one. Neither was traced. Reordering is worse than the stall, so the change was not kept.

**Fix.** Both attempts let a handshake pass data, and the order was what broke. Now nothing passes: a frame of data that has waited for 0.4 s is dropped at its turn, which costs none of the rate.
Any other frame keeps its place, and so waits for 0.4 s too. A peer that forges inner headers only keeps its own queue long. Each channel of a pair is also a flow of its own in the cap.

**Left over.** A sender that offers over 1 MiB in 0.4 s, or 21 Mbit/s, to a much lower cap still fills the queue, and its handshakes are then dropped with its data.

**Test.** `TestHandshakeDoesNotWaitInARelaysFullCap`, in `internal/sim`. The tester's script was not run again.
