# A lighthouse's SERVFAIL ends musl's search list

> **Open: flows take over 3 s to resume.** For 2 minutes after a lighthouse starts, musl stops at the first of its search domains. Use whole names.

**Found by** a tester, a model. Script: `t-operator-servfail-ends-a-search-list`.

**How it showed.** For 2 minutes after a lighthouse's start, a musl client with two search domains could not resolve a connected host, at 5 s a try. glibc goes on. 0.2.0 passes.

**Cause.** The name under the first domain is unknown, so it [gets SERVFAIL](restarted-lighthouse-denies-live-hosts.md), at which musl gives up.

**Open.** Two cures were considered, and neither was built. One skips the learning after a short restart, and the other denies any name that is a known host's with more labels.

Both deny a host `db.north` that came meanwhile, and the client would then go on to `db`, the wrong host. A failed lookup is the lesser harm. A sure answer takes the list of all names, which only a fleet's authority has.

**Workaround.** Use whole names, or put the overlay's domain first.

**Test.** `TestARestartDoesNotEndASearchList` is an expected failure. It checks the answer, and runs no musl.
