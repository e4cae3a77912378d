# Under its unit, the authority could not read what root signed

**Found by** a tester, a model. Script: `admin-unit-cannot-read-what-root-signs`.

**How it showed.** After one `cert sign` by root every import failed, and a token joined with that name and address.

**Cause.** The file was root's, with mode 0600, and one unreadable file ended the whole import.

**Fix.** The command [records it itself](init-and-join-share-a-name.md). In a fleet's directory root gives new files to the directory's owner. An import takes what it can read, and revokes nobody for good until it has read all.

**Tried or considered.** Giving every file to its directory's owner would hand a new CA's key to whoever owns the folder that root works in.

**Test.** `TestRootLeavesItsFilesToTheAuthority`, `TestAFileThatCannotBeReadHidesNoOther`.
