# A join that exited 1 was made at an authority on 0.2.0

**Found by** a tester, a model. Script: `t-ops-refused-join-is-made-at-an-old-authority`.

**How it showed.** `join` stopped for the host's own blocklist, but the token was spent and the host was on record as joined. `revoke` then said that it would get the revocation.

**Cause.** The check asks for a dry run. 0.2.0 ignores that field, and joins.

**Fix.** The authority says in its hello that it knows dry runs. Without that, `join` sends nothing, and says which flag does without the check.

**Cost.** At an authority on 0.2.0, a host with a blocklist needs `--own-blocklist` even if the fleet has every entry.

**Test.** `TestARefusedJoinChangesNothingAtAnAuthorityOfTheLastRelease`, in `e2e`.
