# `LanewayMissedPush` names the wrong hosts when a blocklist is shortened (open)

**Found by** reading: see [the fleet](../fleet.md).

**Cause.** Hosts export nothing that orders two blocklists, so the rule takes the longer for the newer. After a push that takes entries out, it names the hosts that got it.
It still fires exactly while the fleet disagrees.

**Not tried.** A fix needs a serial number that travels with the list. A file's time does not serve, as a late copy of an old list is the newest file. Nor does
the time of a host's last change, which a restart loses.

**Test.** `TestMissedPushNamesTheHostWithoutTheShorterBlocklist`, as a known bug.
