# Nebula was drawn to a path that works one way

**Found by** a tester (a model): `peers-k7-one-way-path-with-nebula` and `peers-reply-from-pool-port-strands-nebula`. The reverse of the first was found by reading.

**How it showed.** A relayed Nebula that we could reach directly, but not the reverse, had 2 of 300 pings answered. A Nebula that called during a 2.5 s fault was silent for 17 to 22 s, behind a filter that admits only `listen.port`.

**Cause.** Nebula takes the source of any authentic packet for our address, and never goes back to a relay.
1. We looked for a direct path with sealed tests, 0.1 s after each handshake.
2. We left the relay on Nebula's own direct test, which proves only its direction.
3. We repeat message 2 from a pool port, in case the listen port's path is dead. Nebula then stopped calling, and sent into the filter.

**Fix.**
1. A better route to a Nebula is first sent a probe with an unknown index (`mesh/nebula/prober.go`). Its recv_error proves both directions and moves nothing. Only then does a test follow. Preferred ranges and links take the same way.
2. Nebula's direct test is answered directly, and we move on its next packet, as between Laneway hosts.
3. After a reply from a pool port, the unconfirmed tunnel is tested from the port that was called, twice a second, within the budget.

**Cost.** Leaving a relay takes one more round trip. A Nebula that sends no recv_errors looks just like a dead way back, so it is still tested blindly, but only after a minute, or it leaves by its own test after 1,000 packets.
On a one-way path that test costs a new handshake and a stall of under 3 s. The wait then doubles, up to an hour.
That held only in the simulation at first: a real Nebula was [cut off for good](direct-call-strands-a-relayed-nebula.md).

**Tests.** `TestNebulaIsNotDrawnToAPathThatWorksOneWay`, `TestNebulaDoesNotDrawUsToAPathThatWorksOneWay` and `TestNebulaIsLedBackFromAReplysPoolPort` failed before. `TestNebulaThatSendsNoRecvErrorsStillLeavesItsRelay` holds the fallback.
The scripts run the real Nebula.

**What is left.** Release 0.1.0 follows a test as Nebula does, and [is now probed first too](first-release-on-a-one-way-path.md).
