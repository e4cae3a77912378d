# A rate cap sent past a shut gate, and an upgrade dropped its queue

**Found by** models, who listed both as left over in [the gate](../gate.md) and [rate caps](../rate-caps.md).

**Cause.** A packet meets its gate before its cap. What waited in the cap was then sealed for a tunnel that might have ended, or ahead of [a fence](../proving-a-change-of-tunnel.md).

**Fix.** If the gate is shut when a packet's turn comes, its flow's whole backlog goes back to the front of the gate. So does what an upgrade finds, and gates are handed over.

**Not taken.** To return packets one at a time. They would join the cap again behind the rest of their flow, or else have to leave above its rate.

**Left.** A flow with several gateways fares as before, since its later packets may be at any of their gates. An upgrade still drops the frames that a relay has queued beyond 50 ms.

**Tests.** `TestWhatWaitsInACapDoesNotLeaveWhileItsGateIsShut` and `TestWhatWaitsInACapIsHandedOver`, in `internal/plane`.
