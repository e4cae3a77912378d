# A Nebula caller never got a tunnel if the pool's first ports were on dead paths

**Found by** a fixer (a model), in the record of `record-chaos --seed 475172`: the replies to two handshakes left from the same two dead ports. Promise B4.

**How it showed.** Eight real Nebulas called a host with seven paths of eight dead on the way back. In each of two runs, one had no tunnel after 50 s. Each of its handshakes was answered from the same six pool ports.

**Cause.** Each handshake's replies began at the pool's first port. Nebula draws about six, and then makes a new message 1. So does any caller of a crowded host.

**Fix.** The responder's place in the pool runs on from one handshake to the next, as the dialer's does. Those two callers then got through after 18 and 24 s. That is still [slow](callers-and-slow-hubs.md).

**Wrong turn.** The first test passed without the fix, as the simulated Nebula repeats its message 1 where a real one makes another.

**Test.** `TestRepliesToNebulasNextHandshakeLeaveFromOtherPorts`, in `internal/sim`, failed on every seed before.
