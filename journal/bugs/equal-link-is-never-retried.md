# A tunnel with Nebula stayed on a backup while the best link's equal worked

**Found by** the `wlinks3` tester, a model: `wlinks3-equal-link-is-never-retried` and `wlinks3-demoted-link-keeps-nebula`. Promises H2, H3.

**How it showed.** Two equal links died, and the one that the tunnel had not been using mended. The tunnel stayed on the backup, as in release b7a7fb0.
Once [better routes were proved first](better-route-by-a-dead-link.md), it also stayed on a link newly marked as a backup, if the first of two better ones was dead.

**Cause.** The way back tried one best route, and those that cost more than it, but none that cost the same.

**Fix.** It tries every other route that costs less than the one in use.

**Test.** `TestABackupIsLeftForTheFirstLinksEqual` (package compat), which failed before.
