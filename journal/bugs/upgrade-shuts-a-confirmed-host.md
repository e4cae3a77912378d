# Open: an upgrade from 0.2.0 counts as a start

**Found by** a tester, a model: `v1-upgrade-shuts-a-confirmed-lighthouse`. It is a cost of [the gate](../starting-gate.md).

**How it shows.** With the authority and one lighthouse down, `laneway upgrade` on the other succeeds. It keeps its tunnels, and refuses new ones.

**Cause.** 0.2.0 hands over nothing of its fleet, and may have enforced a policy that never reached its disk. So the successor waits for confirmation.

**Considered.** Going on unconfirmed would admit whom that policy had revoked, which is worse. The changelog says to upgrade while the authority runs.

**Test.** `TestAnUpgradeFromTheFirstReleaseWithFleetsKeepsTheGateOpen`, as an expected failure.
