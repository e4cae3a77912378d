# A revocation also hit the host that later took the name

**Found by** two testers, which are models, before any release had it. Scripts: `v2-snapshot-revokes-a-rejoined-host`, `v1-replacement-is-revoked-too`.

**How it showed.** A host was revoked while the authority waited for a lighthouse. A replacement that `nebula-cert` signed during the wait was revoked too, for good and without a word. So was one that joined afterwards, once a disk's snapshot from the wait was restored.

**Cause.** The table `revoking` keeps a name until the database has caught up, because a ledger may bring more of its keys. It had no time, so it applied to every key with the name.

**Fix.** The table has the time of the revocation, and each certificate on record the time of its signing. A key is revoked only if it had the name or address by then. It is expelled as of that time, so its expulsion does not cover a replacement that is off record.

**Tried or considered.** A certificate's own beginning will not do for ours, which are backdated by five minutes: most hosts join again sooner. One time for each key would revoke an old key that is later given the name.

**Cost.** About 40 bytes for each certificate in the database and the ledgers. The order rests on the clocks of the machines that sign and revoke. A certificate that is known only from a file counts from its beginning. So one that Laneway signed elsewhere within five minutes of such a revocation is taken for an earlier key, as it is by an expulsion. That is why `fleet backup` still leaves the table out.

**Test.** `TestASnapshotFromDuringARevocationSparesTheHostThatJoinedAgain`, `TestARevocationReachesOnlyTheKeysThatHadTheNameByThen`.
