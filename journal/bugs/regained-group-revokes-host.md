# A host that got a group back was revoked by the next change of a file

**Found by** a tester, a model. Script: `admin-regained-group-revokes-host`.

**How it showed.** An old demotion was in `blocklist.yml`. `fleet groups` gave the group back, and an unrelated `init` later revoked the host for good.

**Cause.** Each import judged every entry anew, against a certificate that the authority had signed itself.

**Fix.** An entry is judged once, as it is first read. A file that would undo it later is blocked, and revokes nobody.

**Tried or considered.** Going by the row's `Blocked` mark alone would not do: a renewal drops expired entries, and the next import would judge them again. Listed entries now stay in the row.

**Cost.** If the database is lost and rebuilt from the directory, its entries are judged again by the files there.

**Test.** `TestAGroupThatIsGivenBackRevokesNobody`.
