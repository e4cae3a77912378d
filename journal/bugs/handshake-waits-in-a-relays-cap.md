# A relayed pair's handshake waits in the relay's full cap

Open.

**Found by** the `vloss4` tester, a model. Script: `vloss4-restart-waits-behind-stale-frames`. Promises C7 and H12.

**How it showed.** A stream of 8 Mbit/s overfilled a relay's cap of 0.5 or 1. Its receiver crashed and was back at once. Between Nebulas both ways then stopped, once for all 22 s that were left of the run. Between Laneways the stream stopped for about 4 s.

**Cause.** All of a pair's frames are one flow, so the handshake waits behind up to 1 MiB for the lost tunnel, or is dropped with it.

**Failed attempts.**

- Handshakes skipped the queue. In four runs of the script the way back resumed within 0.5 s, but the stream took up to 6.9 s.
  The relay cannot check an inner header, so by reading one peer could also have taken most of the cap from the others.
- Handshakes were a flow of their own. In six runs the way back resumed within 1.5 s, and the stream within 3.3 s.
  But in one of eight runs with renewals under a full cap, 33 packets from a Nebula 1.11.1 to a Laneway arrived out of order, and none did in eight without the change.
  With no fault but the full cap, two Laneway pairs of six also made ten tunnels in 75 s, where each had made one. Neither was traced. Reordering is worse than the stall, so the change was not kept.

**Test.** `TestHandshakeDoesNotWaitInARelaysFullCap`, in `internal/sim`, expects the failure.
