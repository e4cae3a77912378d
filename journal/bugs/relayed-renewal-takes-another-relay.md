# A relayed tunnel was not renewed by the relay that carried it

**Found by** the `record3` tester, a model. Script: `record3-relayed-renewal-never-comes`. Promises O13, S4.

**How it showed.** A host lost a group by renewal, and its peer admitted it for all 48 s that were watched. The peer had called by the host's relay, and listed another, which the host could not reach.

**Cause.** A call took the peer's relays, or ours if it listed none, and never the one that the tunnel was on.

**Fix.** That relay is always among them. In the script the flow is refused after 3.5 s. A host with `relay.use_relays: false` still calls by none.

**Test.** `TestRelayedTunnelIsRenewedByTheRelayThatCarriesIt`, in `internal/sim`.
