# After `blocklist.yml` was deleted, the next revocation let all earlier hosts back in

**Found by** the `ops4` tester, a model: `ops4-deleted-list-readmits`.

**How it showed.** The revocation began a new list, which replaced the hosts'. It exited 0, with the reload's warning. Renewal renewed the revoked hosts too.

**Cause.** A missing list was taken for an empty one.

**Fix.** It is an error once `revoked.txt` shows that there has been one. Three tests that cleared the list by deleting it now empty it, as the page asks.

At first only `revoke` wrote that file, so a list that was made by hand, by a demotion or by an earlier release's page was not missed (`vguard4-lost-list-still-readmits`, from another model). Sending a list now creates it too.
A directory that has sent nothing since the upgrade is unguarded, and its hosts take an old entry for their own, which refuses a readmission. The changelog's upgrade step, to revoke each host again, mends both.

**Tests.** Tests of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestADirectoryWithNoAuthorityOpensWhole` holds the lesson.
