# A renewal loses a round trip toward a second address behind a Nebula relay

**Found by** the `clients3` tester, a model. Script: `clients3-renewal-by-second-address-loses`. Promise C4.

**How it showed.** A host had reached its peer's IPv6 address through a 1.11.1 relay, at 30 ms a hop. Its first renewal lost 0.1 s. Nebulas lose about as much.

**Cause.** The renewal calls the peer's first address. No entry has that name, so `relays.request` asks for one, which shuts the way in use with no hold.

**Fix.** With no entry of that name, the call takes the one that the peer's tunnel is on, while that works.

**Test.** `TestRenewalTowardASecondAddressBehindANebulaRelayLosesNothing`, in `e2e`.
