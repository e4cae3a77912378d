# A renewal put a tunnel with Nebula back on a dead next hop

No release has it. It came with [the search by next hops](next-hops-are-left-to-the-kernel.md).

**Found by** the `vhost2` tester, a model: `vhost2-renewal-returns-to-dead-hop` and `vhost2-relay-renewal-cuts-nebulas`. Promises C4, N5.

**How it showed.** An unnumbered host had left a dead next hop. A renewal at either end then lost 1.0 to 1.7 s of what it sent. If it was a relay, its Nebulas were cut off for 21 s.

**Cause.** The search now often ended on the listen port, held to another link. A new tunnel takes its ports from the handshake's arrival, which does not show the link that works outward.

**Fix.** A new tunnel between the same addresses keeps the primary's next hop, and both handshake messages leave by it. The first script lost nothing in six variants, nor the second in five runs.

**Test.** `TestARenewedTunnelWithNebulaKeepsOffADeadNextHop` stalled for 1.0 and 1.5 s before.
