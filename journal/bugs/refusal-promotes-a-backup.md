# A route that refuses made an equal of a backup with a source rule

**Found by** the `wlinks4` tester, a model: `wlinks4-refusal-promotes-a-backup`. Promises H2, H3.

**How it showed.** Two links had metrics of 100 and 200, with a `blackhole` at 150, and the second had a source rule. After the first died and mended, all traffic stayed on the second.
Over IPv6 that was a regression of [the fix for refusals](ipv6-backup-passes-a-refusal.md). Over IPv4 release b7a7fb0 does it too.

**Cause.** `uplink.metric` took a route behind a refusal for no route. A link with a source rule and no route ranks with the kernel's choice.

**Fix.** Over IPv6, a link that a source rule leads to keeps its own metric. The script passed both its runs.

**IPv4's** look-up by the link stops at the refusal, and gives no metric. So a host with an IPv4 source rule now lists its main table at each look, for the routes behind a refusal.
It reads only the first 4,096 or so, as a router may have a million, and change them all the time. The default routes come first. Another prefix beyond those, or in another table, is still misranked.

**Rejected.** Ranking the link last if that look-up is refused. That would also demote an equal link that has only a source rule, wherever the table ends in an `unreachable` route.

**Tests.** `TestASourceRuleKeepsItsLinkABackupBehindARouteThatRefuses` and `TestALinkWithOnlyASourceRuleIsAnEqualBesideARouteThatRefuses` (package nic).
