# After an upgrade, a lighthouse's DNS knew no host

**Found by** a tester, which is a model: `upgrade-lighthouse-forgets-names`.

**How it showed.** NXDOMAIN for every host, for as long as its tunnel lasted, after any upgrade, failed ones too.

**Cause.** The zone ignored peers until it was told that this host is a lighthouse, and it was told so only when the listener started. That waited
for the inherited tunnels on purpose, "so that DNS knows any inherited peers", which made the loss certain. The names of hosts that had left, which resolve for a week, were not handed over at all.
The test that lists fields not handed over starts from the mesh, the plane and the firewall, and so never saw the zone.

**Fix.** `assemble` tells the zone who the host is. `State.Served` carries every name with its time left. With the first half alone the script still failed, on the host that had left.

**Limit.** Older releases hand over no names, so the upgrade that installs this fix keeps only those of hosts with a tunnel.

**Tests.** `TestUpgradeKeepsNamesAndInstallsOnlyNewRoutes` and `TestHandoverFromAReleaseAndBack` in `e2e`, and `TestInheritedNamesKeepTheirTimeLeft`.
