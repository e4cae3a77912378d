# Partly open: a CA's directory restored from a backup let revoked hosts back in

Found by a tester, which is a model. Scripts: `ops-restored-directory-readmits`.

## How it showed

After a restore, a revocation exited 0. Its older list replaced the hosts', so a host revoked since the backup was admitted again. The host that it was aimed at stayed in too, as it ran a certificate made since.

## Cause

`update` overwrote a host's files without asking whether the host was ahead of the directory.

## Fix

Each `update` leaves on the host a hash of the blocklist, the CAs and `issued.pem`, and the directory keeps every hash that it has sent in `sent.txt`. A host with a hash that is not there is refused, and the page says how to catch up.

The cost is one more SSH call for each host. `init` asks no host, so in a restored directory it can still give out an address that was given since the backup.

## What was tried or considered

The tester proposed to refuse any list that lacks one of the host's entries. That also refuses shortening on purpose, and misses the unknown certificate. A counter in place of the hashes is fooled once the restored directory has made as many changes.

## Test

`TestADirectoryFromABackupUndoesNothing`. `TestInitInARestoredDirectoryGivesNoAddressTwice` is expected to fail: nothing in a restored directory tells it from the newest.
`enrol` [asks the hosts](restored-renewal-readmits.md), but the one that has the address is unknown here, so that stops it only if another has been updated since.
`TestUpdateOfARevokedHostSendsNoCertificateWhenNoHostAskedIsAhead` is expected to fail too: only a host that has had the revocation can tell.
