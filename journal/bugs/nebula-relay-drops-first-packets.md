# A pair's first packets were lost at a Nebula relay

**Found by** the `peers` tester, a model. Script: `peers-nebula-relay-drops-first-packets`. Promises N1, C4.

**How it showed.** At 30 ms a hop, 10 new pairs of 15 lost all that had waited for their handshake. Nebula ends lost nothing.

**Cause.** Each retry of a dial asked the relay again. A Nebula relay forwards nothing to the target from a request until the target has answered it.
A retry that left while message 2 was on its way shut the relay just as the waiting packets came.

**Fix.** A way through a Nebula relay is not asked for again within 1 s and four round trips of its grant, nor while a healthy tunnel is heard through it,
as at a renewal. The retry sends message 1 through it instead. Requests that left before the grant do no harm, since the target answers them before it answers message 1.

**Cost.** If the far host restarts within that second, we ask again up to a second later.

**A slower handshake** still lost them, if its reply was on the way as a later retry asked again. Each repeated request now holds the entry until it is answered, and the packets wait at [the gate](../gate.md).
`TestFirstPacketsPassANebulaRelayHoweverSlowTheHandshake`, in `internal/sim`, tries ten delays against a model of that relay. One of them lost 22 of 51 before.

**Test.** `TestFirstPacketsPassANebulaRelay`, in `e2e`. Without the fix it fails with 1.9.5 and 1.11.1.
