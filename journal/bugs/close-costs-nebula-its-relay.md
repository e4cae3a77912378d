# Closing a replaced tunnel cut off a relayed Nebula 1.10

**Found by** a tester, a model. Script: `clients3-renewal-strands-relayed-nebula-110`. Promises N1, C4 and O13.

**How it showed.** A host with two addresses in its certificate renewed it. At 8 of 36 renewals, a relayed Nebula 1.10.3 that only sent then lost from 0.85 s to over 11 s of traffic.

**Cause.** A Nebula with the lower address goes back to the old tunnel if its check comes before our close. The close then ends its primary. At the second address, 1.10 takes that
for the last tunnel, and gives up its relay entry. Only a handshake restores that, and a host that only receives saw no reason for one.

**Fix.** Such a tunnel is not closed while Nebula may go back to it: until it has been silent for two checks and a pending deletion, 20 s by default. Nebula has dropped it by then, as it does with a Nebula peer.
Meanwhile the new tunnel is tested twice in each check, as Nebula comes forward only to a tunnel that has had traffic. Its data is [delivered by arrival](../nebula-tunnel-order.md) on both.

| Option | Outcome |
|---|---|
| Test the primary once after the close, and call if it is silent | The stall fell from 1.6–2.9 s to 0.5–0.8 s. On overloaded cores a late packet passed for the answer, in 17 runs of 54 |
| Test it several times over a second | None of 54 stalled for over 1.8 s, but each such close still lost half a second. Deleted |
| Leave the tunnel open while Nebula's latest data is on it | 3 of 36 renewals still lost 0.9 s, against 7, as the return crossed our close |
| Close it at a fixed time, two checks and a pending deletion after it was replaced | With checks each second, 2 runs of 2 stalled for 0.5 s. By reading, Nebula tests the tunnel that it is on, and our reply is traffic that takes it back there |
| Count that time from the tunnel's last packet, and test the new one | Chosen. The two tests below lost nothing in 6 runs each |

**Cost.** Nebula holds two tunnels for 20 s or more, and may send under our old certificate until its next check. We take its timers to be like ours. If they are much longer, the close can still cross a return.

This bug was also filed as `close-strands-relayed-nebula-1-10`.

**Tests.** `TestRelayedNebulaThatGoesBackOutlivesOurClose` and `TestRelayedNebulaOutlivesTheRenewalsOfAHostWithTwoAddresses`, in `e2e`, and `TestRelayedNebulaIsSentNoCloseWhileItMayGoBack`, in `internal/sim`.
