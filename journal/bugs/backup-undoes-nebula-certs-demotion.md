# An older directory undid a demotion that `nebula-cert` had signed

**Found by** the `ops3` tester, a model: `ops3-backup-undoes-nebula-certs-demotion`.

**How it showed.** `update` from a backup exited 0, and gave the host its group back.

**Cause.** The directory's state covered `issued.pem`, which `nebula-cert` does not write.

**Fix.** It covers the `.crt` files too.

**Test.** A test of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestARestoredAuthorityCatchesUpBeforeItSigns` holds the lesson.
