# `join` emptied a running Nebula's blocklist

**Found by** a tester, a model. Script: `t-operator-join-empties-a-running-nebulas-blocklist`.

**How it showed.** A host joined before its daemons were swapped. At the next SIGHUP its Nebula admitted revoked hosts.

**Cause.** `join` took the blocklist out of the export, as the policy has it. Nebula reads no policy.

**Fix.** The list stays, with its digest in `pki.x-replaces`. Laneway passes over it while that fits, so its blocklist's digest stays like other members'.
`join` took `pki.ca` out too, as reading then showed, so that Nebula would have trusted a dropped or retired CA again. That stays in the same way.
`revoke` also said that such a host "will get it", since a report from before its rollback counted. Only one since the join does now.

**Tests.** `TestJoinLeavesAnExportsBlocklistToANebulaThatStillRuns`, `TestJoinLeavesAnExportsCAsToANebulaThatStillRuns` and `TestAHostThatJoinsAgainIsNotCalledCoveredUntilItReports`.
