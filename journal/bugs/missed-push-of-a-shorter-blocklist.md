# `LanewayMissedPush` named the wrong hosts when a blocklist was shortened (in part open)

**Found by** reading: see [the fleet](../fleet.md).

**Cause.** Hosts export nothing that orders two blocklists, so the rule took the longer for the newer. After a push that took entries out, it named the hosts that got it.
It still fires exactly while the fleet disagrees.

**Fix.** Prometheus remembers what each host had. A list ranks last once as many hosts have left it in the last week as still have it. The dashboard has the same rule.

**Still open.** A shorter list that has reached under half the fleet names the hosts that got it, and so does any after a week. No rule can do better: the series are those of hosts that
lost entries by accident, and those must be named. For the same reason, if most hosts lose entries by accident, the rule now names the others.

**Rejected.** Trusting any one host's change blames the whole fleet for one host's lost file. A file's time does not serve, as a late copy of an old list is the newest file.
A serial number that travels with the list would, but it is a new key.

**Tests.** Four fleets in `packaging/alerts_test.yml`, and `TestMissedPushNamesTheMajorityThatLacksAShorterBlocklist` as a known bug.
