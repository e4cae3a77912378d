# A change of groups that the database had lost revoked the host

**Found by** a tester, a model, at e63b8897. Script: `t-ops-failed-groups-and-restore-revoke-for-good`. A chaos run on PostgreSQL lost two hosts so.

**How it showed.** `fleet groups` exited 1, as no ledger stored it. After a restore or a failover, the host was revoked for good. So was a host that was off during `--trust-database`, or that had lost a group and got it back.

**Cause.** A policy that was handed back listed the certificate that the old row had as its present one, and such an entry shuts a host out, lest a renewal undo it.

**Fix.** If the policy also has a later grant for the machine, and does not revoke the key, the entry only ends that certificate. The host is renewed within the grant.
A grant now has its time to the nanosecond, as two in one second could not be ordered.

The first fix judged the directory's blocklist so too. Beside a damaged file, that renewed a listed host (`v-fleet-blocklisted-host-is-renewed`, by a tester, a model). `TestAnEntryBesideADamagedFilePassesForNoChangeOfGroups` holds that.

**Limit.** A policy has no grants of ephemeral hosts, so one that has not got its new certificate must join again. A host that has only its old one gains no group until the command is run again.

**Test.** `TestAChangeOfGroupsThatOnlyAPolicyTellsOfRevokesNoHost`. `TestALighthouseThatHasLostAGroupSinceTheBackupIsWaitedFor` used to wait for the lighthouse to be called revoked, and now waits for the entry.
