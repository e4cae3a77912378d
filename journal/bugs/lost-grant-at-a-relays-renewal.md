# A short outage at a relay's renewal cut its Nebulas off

Release b7a7fb0 has it.

**Found by** the `vhost2` tester, a model: `vhost2-blip-at-relay-renewal-cuts`. Promises N6, C7.

**How it showed.** What a Laneway relay sent to a Nebula was lost for 2 s after its renewal's handshake. The relayed flows stalled for 16 to 21 s.

**Cause.** Nebula asked for its way on the new hop. The relay counted that as granted when its response left, so it stopped repeating its own request, and closed the old hop. Nebula then had no way.

**Fix.** Toward Nebula, the request for a moving entry is repeated until Nebula's own response comes. The old hop stays until then, for 6 s at most. The script now stalls for 2.0 s, in 3 runs of 3.

**Cost.** One more request and two responses for such an entry.

**Test.** `TestNebulaKeepsItsRelayThroughAnOutageAtTheRelaysRenewal`. Drafts with a timed outage, whose Nebula checked every 1 or 3 s, passed without the fix.
