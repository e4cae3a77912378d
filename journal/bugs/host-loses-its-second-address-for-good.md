# A host stayed unreachable at an address that another had shared

**Found by** a tester, a model. Script: `t-clients-host-loses-its-second-address-for-good`.

**How it showed.** Two certificates had the same second address, by a slip or in a replacement. When the host that had connected last left, nobody could reach the other there, though its tunnels were up. 0.2.0 has it too.

**Cause.** Three tables gave an address to its latest claim, and deleted it when that ended: the plane's directory, the host map and the lighthouse's. A lighthouse also lost track of a host whose first address another had second.

**Fix.** `internal/claim` remembers who was displaced, and gives the address back. All three use it.

**Tests.** `TestTheLatestClaimThatStandsHolds`, and `TestAnAddressGoesBackWhenItsLaterHolderLeaves` in the simulation.
