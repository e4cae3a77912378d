# Open: a lighthouse that missed another's arrival keeps the fleet shut

**Found by** a tester, a model: `v1-lighthouses-refuse-each-other`. It is a cost of [the gate](../starting-gate.md).

**How it shows.** South is off while west replaces north. After a power cut with no authority, west waits for south, whose gate refuses west.

**Cause.** A shut gate admits only the lighthouses that the host's own policy names.

**Not tried.** A signed policy would have to pass through a tunnel that carries no data. The authority's return ends the wait, and so does `fleet.admit_unconfirmed` on south.

**Test.** `TestAStartingLighthouseHearsOneThatItsPolicyLacks`, as an expected failure.
