# A host that lost `fleet.yml`, or was purged, admitted revoked hosts

**Found by** the `policy` and `admin` testers, models. Scripts: `policy-lost-fleet-file-readmits` and `admin-purge-deletes-a-members-state`.

**How it showed.** Configuration management pruned `fleet.yml` and reloaded: exit 0, no problem, and the revoked host was in. `dpkg --purge` deleted the state of a member that ran from `/etc/nebula`.

**Cause.** Both took one file of the configuration for the only sign of membership.

**Fix.** Both go by the stored state. A host that still trusts one of that fleet's CAs keeps its blocklist through reloads, restarts and upgrades, and its status says how to return or to leave.

**Wrong turns.** We thought of refusing such a configuration. A host that is reached only through the overlay would then not start.

**Cost.** Leaving a fleet takes deleting a file and a restart.

**Tests.** `TestAHostThatLosesItsFleetFileKeepsTheBlocklist`, and the purge at the end of `packaging/fleet_test.go`.
