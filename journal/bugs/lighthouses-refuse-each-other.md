# Open: a lighthouse that missed another's arrival keeps the fleet shut

**Found by** a tester, a model: `v1-lighthouses-refuse-each-other`. It is a cost of [the gate](../starting-gate.md).

**How it shows.** South is off while west replaces north. After a power cut with no authority, west waits for south, whose gate refuses west.

**Cause.** A shut gate admits only the lighthouses that the host's own policy names.

**Tried, and undone.** West showed south signed [directions](../fleet-directions.md) that named it, and south admitted it. That [let a revoked lighthouse in](revoked-lighthouse-opens-a-shut-one.md), which is worse.
South cannot tell the two cases apart: north, which it cannot reach, may hold west's revocation.

**What ends it.** The authority's return, or `fleet.admit_unconfirmed` on south.

**Test.** `TestAFleetReturnsThoughALighthouseMissedAnothersArrival`, in `e2e`, as an expected failure.
