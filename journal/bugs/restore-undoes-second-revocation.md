# A restored directory undid a host's second revocation

**Found by** the `operator3` tester, a model. Script: `operator3-restore-undoes-second-revocation`.

**How it showed.** Revoke, admit, back up, revoke, restore: `update` exited 0 and readmitted the host. By reading, the recipe under Backups dropped a revocation made since the restore.

**Cause.** A state was named by its contents alone, so the backup knew the hosts' state. The recipe overwrote the list unread.

**Fix.** A state's name also has a hash of the states before it. The recipe names the entries that it drops, and fails. It does not merge the lists, as an entry may have been taken out on purpose.

**Test.** Tests of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestWithNoLighthouseHostsBringBackRevocationsAndAddresses` holds the lesson.
