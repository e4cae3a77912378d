# Partly open: a lighthouse that missed another's arrival keeps the fleet shut

> **Open: traffic stays down.** With the authority down, a restarted fleet stays shut if one lighthouse missed another's arrival, as after `fleet policy --force` or the loss of its state. Set `fleet.admit_unconfirmed` on the one that missed it.

**Found by** a tester, a model: `v1-lighthouses-refuse-each-other`. It is a cost of [the gate](../starting-gate.md).

**How it shows.** South is off while west replaces north. After a power cut with no authority, west waits for south, whose gate refuses west.

**Cause.** A shut gate admits only the lighthouses that the host's own policy names.

**Tried, and undone.** West showed south signed [directions](../fleet-directions.md) that named it, and south admitted it. That [let a revoked lighthouse in](revoked-lighthouse-opens-a-shut-one.md), which is worse.
South cannot tell the two cases apart: north, which it cannot reach, may hold west's revocation.

**Made rare.** `fleet policy` already refused to drop north while south lacked the change that added west. One file that did both got through, and exited 1. That is now refused too.
What is left takes `--force`, a south that has lost its state or gone back, or one that stops just as the file is published.

**What ends it.** The authority's return, or `fleet.admit_unconfirmed` on south.

**Tests.** `TestNoLighthouseIsReplacedWhileThoseThatStayAreOff`, and `TestAFleetReturnsThoughALighthouseMissedAnothersArrival`, in `e2e`, as an expected failure.
