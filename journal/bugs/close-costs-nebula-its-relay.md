# Partly open: closing a replaced tunnel cut off a relayed Nebula 1.10

**Found by** a tester, a model. Script: `clients3-renewal-strands-relayed-nebula-110`. Promises N1, C4 and O13.

**How it showed.** A host with two addresses in its certificate renewed it. At 8 of 36 renewals, a relayed Nebula 1.10.3 that only sent then lost from 0.85 s to over 11 s of traffic.

**Cause.** A Nebula with the lower address goes back to the old tunnel if its check comes before our close. The close then ends its primary. At the second address, 1.10 takes that
for the last tunnel, and gives up its relay entry. Only a handshake restores that, and a host that only receives saw no reason for one.

**Fix.** A round trip after such a close, the primary is tested as after a `recv_error`, and replaced if it does not answer. At a round trip of 120 ms, with checks each second,
the stall fell from 1.6–2.9 s to 0.5–0.8 s.

**One test was too few.** On a busy machine the test below failed now and then. Nebula's log showed our tests arriving after the close, and no call until the next renewal.
We infer that something sent before the close came late, and passed for the answer. The primary is now tested several times over a second.
In 54 runs each, side by side on four overloaded cores, flows stalled for over 1.8 s 17 times before, and never after.

**Left.** That much is still lost, of which the first part is [the loss on going back](closed-tunnel-takes-the-top-rank.md). Withholding the close was not tried: Nebula may go
back while it is on its way, and with no close it can stay on the old certificate.

**Test.** `TestRelayedNebulaThatGoesBackOutlivesOurClose`, in `e2e`, which expects the remaining loss. A first version renewed once, and never met the race.
`TestRelayedNebulaThatOurCloseStrandsIsCalledThoughItWasHeardLate`, in `internal/sim`, has the late packets.
