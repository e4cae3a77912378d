# `rotate-ca` cut off another site

**Found by** a tester, a model. Script: `admin-rotate-ca-cuts-off-other-site`.

**How it showed.** It ran through with no stop. The hosts of a second site's CA, which cannot join, trusted only the old CA and got no new tunnel.

**Cause.** It counted the hosts on record, and those are not.

**Fix.** It stops before the new CA signs, names each other CA that is valid, and says what its hosts need. `--force` goes on.

**Test.** `TestANewCAStopsForTheHostsOfAnother`.
