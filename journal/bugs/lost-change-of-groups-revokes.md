# A change of groups that the database had lost revoked the host

> **Open: traffic stays down.** After `--trust-database`, a host that had yet to get a lost change of groups loses the old ones but gains none. Run `fleet groups` again.

**Found by** a tester, a model, at e63b8897. Script: `t-ops-failed-groups-and-restore-revoke-for-good`. A chaos run on PostgreSQL lost two hosts so.

**How it showed.** `fleet groups` exited 1, as no ledger stored it. After a restore or a failover, the host was revoked for good. So was a host that was off during `--trust-database`, or that had lost a group and got it back.

**Cause.** A policy that was handed back listed the certificate that the old row had as its present one, and such an entry shuts a host out, lest a renewal undo it.

**Fix.** If the policy also has a later grant for the machine, and does not revoke the key, the entry only ends that certificate. The host is renewed within the grant.
A grant now has its time to the nanosecond, as two in one second could not be ordered.

The first fix judged the directory's blocklist so too. Beside a damaged file, that renewed a listed host (`v-fleet-blocklisted-host-is-renewed`, by a tester, a model). `TestAnEntryBesideADamagedFilePassesForNoChangeOfGroups` holds that.

**Ephemeral hosts** had no grants in a policy, so one that had not got its new certificate had to join again. Theirs are now there by key.
By name and address, as the others are, an old policy would have given the grant to the next host at that address.

**A hole in the first fix,** found by a developer, a model, while doing that. A policy is handed back before the ledgers. Its grants waited for a row that only a ledger had, but its revoked keys did not.
A host that was demoted, and then revoked by the directory's blocklist, passed for one that was only demoted, and would have been renewed. The keys now wait too.
And a ledger's own blocklist was judged before those grants were applied, which shut a sound host out.

**Still open.** A host that has only its old certificate gains no group until the command is run again, even if the ledger that has the change returns later. `TestAHostGainsAGroupThatOnlyAPolicyTellsOf` expects that failure.
Signing from the policy's grant was not built: that is the union over a machine's keys, or the first step of a command that failed, and could give more than the operator chose.

**Tests.** `TestAChangeOfGroupsThatOnlyAPolicyTellsOfRevokesNoHost`, `TestAnEphemeralHostOutlastsAChangeOfGroupsThatOnlyAPolicyTellsOf` and `TestPoliciesTellADemotionFromARevocationWheneverTheRowComes`.
`TestALighthouseThatHasLostAGroupSinceTheBackupIsWaitedFor` used to wait for the lighthouse to be called revoked, and now waits for the entry.
