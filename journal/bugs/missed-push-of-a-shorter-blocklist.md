# `LanewayMissedPush` named the wrong hosts when a blocklist was shortened

> **Open: status misleads.** `LanewayMissedPush` can name the wrong hosts.

**Found by** reading (K30): see [the fleet](../fleet.md).

**Cause.** Hosts export nothing that orders two blocklists, so the rule takes the longer for the newer. After a push that takes entries out, it names the hosts that got it.
It still fires exactly while the fleet disagrees.

**Tried and undone.** A list ranked last once as many hosts had left it in a week as still had it. The `operator3` tester, a model, revoked a host, admitted it and revoked it again
(`operator3-missed-push-names-updated-host`): the rule named the one host that had the revocation, and not those that lacked it. That is worse. `packaging/alerts_test.yml` has the case.

**Fix.** No host is named where length says nothing of age: after any host's list has shrunk, or when two lists are of one length. `LanewayBlocklistsDiffer` fires for the job instead.
It reads its own `ALERTS` series to last until the lists agree. A week-long `resets` would scan every host's week at each evaluation, and then lapse into naming the wrong hosts.

**Limit.** It must see a list shrink, so it is fooled if Prometheus was down then, or later for over an hour. Naming the right hosts takes a serial number that travels with the list. A file's time does not serve,
as a late copy of an old list is the newest file. Nor does the time of a host's last change, which a restart loses.

A recording rule could keep the length at which a job's hosts last agreed, and so see a shrink across an outage of Prometheus. It was not built: a list that grew and shrank unseen would still fool it.
With no history at all, the series are exactly those of a revocation that one host has missed, so no rule can be right in both.

**Test.** In `packaging/alerts_test.yml`. The expected failure that it replaces asked for the missed host to be named, which this does not do.
`TestMissedPushSparesAHostWhoseBlocklistShrankUnseen` is an expected failure, for what is left.
