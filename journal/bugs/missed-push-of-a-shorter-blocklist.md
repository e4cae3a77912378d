# `LanewayMissedPush` names the wrong hosts when a blocklist is shortened (open)

**Found by** reading (K30): see [the fleet](../fleet.md).

**Cause.** Hosts export nothing that orders two blocklists, so the rule takes the longer for the newer. After a push that takes entries out, it names the hosts that got it.
It still fires exactly while the fleet disagrees.

**Tried and undone.** A list ranked last once as many hosts had left it in a week as still had it. The `operator3` tester, a model, revoked a host, admitted it and revoked it again
(`operator3-missed-push-names-updated-host`): the rule named the one host that had the revocation, and not those that lacked it. That is worse. `packaging/alerts_test.yml` has the case.

**Not tried.** A fix needs a serial number that travels with the list. A file's time does not serve, as a late copy of an old list is the newest file. Nor does
the time of a host's last change, which a restart loses.

**Test.** `TestMissedPushNamesTheHostWithoutTheShorterBlocklist`, as a known bug.
