# An upgrade from 0.2.0 counted as a start

**Found by** a tester, a model: `v1-upgrade-shuts-a-confirmed-lighthouse`. It is a cost of [the gate](../starting-gate.md).

**How it showed.** With the authority and one lighthouse down, `laneway upgrade` on the other succeeded. It kept its tunnels, and refused new ones.

**Cause.** 0.2.0 hands over nothing of its fleet, and may have enforced a policy that never reached its disk. So the successor waited for confirmation.

**Fix.** We had looked only at what is handed over. But 0.2.0 still answers on its control socket while its successor starts, and takes no policy meanwhile, as one goroutine does both.
So the successor asks for its status. If that is confirmed, with the serial that the disk has, the gate stays open. The host counts as `unconfirmed`, and so confirms no other, since 0.2.0's own confirmation proves little.

**Tests.** `TestAnUpgradeFromTheFirstReleaseWithFleetsKeepsTheGateOpenOnlyIfNothingIsLost`, which replaces an expected failure that asked for an open gate whatever the disk lacked. `TestAHostGoesOnFromTheStateThatTheFirstReleaseWithFleetsStored` upgrades a real 0.2.0.
