# An older directory undid a demotion that `nebula-cert` had signed

**Found by** the `ops3` tester, a model: `ops3-backup-undoes-nebula-certs-demotion`.

**How it showed.** `update` from a backup exited 0, and gave the host its group back.

**Cause.** The directory's state covered `issued.pem`, which `nebula-cert` does not write.

**Fix.** It covers the `.crt` files too.

**Test.** `TestADirectoryFromABackupUndoesNoCertificateOfAnotherTool`, in `packaging`.
