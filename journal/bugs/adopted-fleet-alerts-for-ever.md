# `LanewayMissedPush` named the new hosts of an adopted network

**Found by** a tester, a model. Script: `t-operator-adopted-fleet-alerts-for-ever`.

**How it showed.** An adopted host's own blocklist named an expired certificate. A new host had the same policy, but another digest and fewer entries, which is the alert's condition. Prometheus was not run.

**Cause.** `join` excuses that entry and the policy leaves it out, but the digest counted it. So it did any entry that is meant for one host.

**Fix.** A member's digest and count are those of its policy's list.

**Cost.** While such a network is half adopted, its joined hosts differ from the rest. Nothing compares members' own lists.

**Test.** `TestMembersHaveOneBlocklistDigestWhateverTheirOwnLists`, in `e2e`.
