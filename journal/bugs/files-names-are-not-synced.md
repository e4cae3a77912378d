# A power cut could lose a file that a command had written

**Found by** a model, by reading.

**How it showed.** It has not shown. A certificate could reach the disk while its entry in `issued.pem` did not, and a revocation would miss it.

**Cause.** `safefile.Create` and `Replace` synced the file, and not the directory that names it.

**Fix.** Every rename is followed by a sync of its directory, and so is a new directory.

**Cost.** One more sync for each file.

**Test.** `TestAFilesNameIsSyncedAfterItsRename`, which watches the system calls.
