# A relay dropped frames after its renewal, and after it was switched back on

**Found by** the `record` tester, a model, and by reading. Scripts: `record-relay-renewal-loses`, `record-relay-switched-back-on`. Promises C4, O5.

**How it showed.** A relay's renewal cost an all-Laneway pair about 40 datagrams, as `no_relay`. After `am_relay` went off and on again, two Nebulas
got nothing through for 16 s. By reading, an upgrade kept the entries shut too.

**Cause.** Forwarding was set only when a response was handled, and only cleared by a reload. An end sends on its new entry as it answers, and the
data path reads those frames before the control goroutine has the answer.

**Fix.** `relays.forward` derives it from `am_relay` and the grants, and a request, a grant, a reload and an upgrade all call it. An entry on a new hop
starts out forwarding to wherever its predecessor did. It still sends nothing *to* an entry before that is granted: Nebula would answer a message 1 there with index 0.

**A regression.** The `verify3` tester, a model, renewed a Laneway relay and its hosts together (`verify3-crossed-renewal-relay-forwards-to-closed-hop`), and flows to Nebula
vanished for 2 to 6 s. A host had asked on the tunnel that lost the crossing, so only that entry was paired with the Nebula's new hop. The winner's went on forwarding to the
old one, which is now closed soon. Forwarding is derived for the entries on all of a peer's tunnels, and prefers the far host's primary. A pair passes to the winner when the loser ends.

**Cost.** None.

**Tests.** `TestRenewedRelayForwardsFramesThatOvertakeTheirGrant`, `TestRelayAndItsHostsAreRenewedTogether` and `TestRelayThatIsSwitchedBackOnForwardsAtOnce`, in `internal/sim`.
