# A lighthouse that missed another's arrival kept the fleet shut

**Found by** a tester, a model: `v1-lighthouses-refuse-each-other`. It was a cost of [the gate](../starting-gate.md).

**How it showed.** South was off while west replaced north. After a power cut with no authority, west waited for south, whose gate refused west.

**Cause.** A shut gate admitted only the lighthouses that the host's own policy named.

**Fix.** West shows south its [directions](../fleet-directions.md), which the authority has signed. South then admits the lighthouses of those later rules, and fetches the policy from west.
We had thought that the policy would have to pass through a tunnel that carries no data.

**Tests.** `TestAStartingLighthouseHearsOneThatItsPolicyLacks` and `TestAFleetReturnsThoughALighthouseMissedAnothersArrival`.
