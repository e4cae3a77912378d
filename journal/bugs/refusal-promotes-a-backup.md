# Partly open: a route that refuses makes an equal of a backup with a source rule

**Found by** the `wlinks4` tester, a model: `wlinks4-refusal-promotes-a-backup`. Promises H2, H3.

**How it showed.** Two links had metrics of 100 and 200, with a `blackhole` at 150, and the second had a source rule. After the first died and mended, all traffic stayed on the second.
Over IPv6 that was a regression of [the fix for refusals](ipv6-backup-passes-a-refusal.md). Over IPv4 release b7a7fb0 does it too.

**Cause.** `uplink.metric` took a route behind a refusal for no route. A link with a source rule and no route ranks with the kernel's choice.

**Fix.** Over IPv6, a link that a source rule leads to keeps its own metric. The script passed both its runs.

**Still open.** IPv4's look-up by the link stops at the refusal, and gives no metric.

**Left to try.** No fix for IPv4 has been attempted. The link could rank last if that look-up is refused, but that would also demote an equal link that has only a source rule, wherever the table ends in an `unreachable` route. Telling them apart takes a list of the table.

**Test.** `TestASourceRuleKeepsItsLinkABackupBehindARouteThatRefuses` (package nic). Its IPv6 case failed before, and its IPv4 case is an expected failure.
