# An older backup still brought a removed CA back

**Found by** the `ops2` tester, a model: `ops2-older-backup-undoes-trust`. It was left by [an earlier fix](block-leaves-a-host-behind.md), and no release has it.

**How it showed.** A host was off while a CA was removed, and then took a revocation. After a restore, Backups on that host and `update` exited 0, and every host trusted the CA again.

**Cause.** The script compared the backup's `trust.yml` with that one host's, and both were stale.

**Fix.** It compares those of all the hosts that answer, and fails until the operator has said which are behind. Giving such a host another record was rejected: the page's advice for a refused host would then have done the same harm.

**Test.** A test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestABackupFromBeforeANewCAGetsItsKey` holds the lesson.
