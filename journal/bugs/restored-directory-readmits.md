# A CA's directory restored from a backup let revoked hosts back in

> **Open: someone is let in.** With no fleet, `init` in a disk's snapshot can give an address twice.

Found by a tester, which is a model. Scripts: `ops-restored-directory-readmits`.

## How it showed

After a restore, a revocation exited 0. Its older list replaced the hosts', so a host revoked since the backup was admitted again. The host that it was aimed at stayed in too, as it ran a certificate made since.

## Cause

`update` overwrote a host's files without asking whether the host was ahead of the directory.

## Fix

Each `update` leaves on the host a hash of the blocklist, the CAs and `issued.pem`, and the directory keeps every hash that it has sent in `sent.txt`. A host with a hash that is not there is refused, and the page says how to catch up.

The cost is one more SSH call for each host.

That left `init`, which asks no host, and the case in which no host that answers is ahead. We believed that nothing in a restored directory tells it from the newest. Its bytes do not, but its inodes do.
`original.stamp` holds its own inode number and time of birth, and is made anew by each `init` and `update`. In a copy the two differ, and those commands fail closed until the operator removes the file.
The number alone would not do, as ext4 gives a freed one out again.
A tester, a model, then got an address twice from a copy made with `cp -al`, whose stamp is the same inode. The stamp now holds the directory's number and birth too.

**Limits.** A snapshot of a disk keeps both, so there only the hosts can tell. So it is with a backup from before the first stamp. Moving the directory to another machine asks for the override once, and FAT, which has no lasting inode numbers, may ask after each mount.

## What was tried or considered

The tester proposed to refuse any list that lacks one of the host's entries. That also refuses shortening on purpose, and misses the unknown certificate. A counter in place of the hashes is fooled once the restored directory has made as many changes.
Refusing whenever no host confirms was rejected too: hosts that are all behind confirm an old copy, and a fleet of Nebulas would need the override every time.

## Tests

A test of the scripts, `TestInitInARestoredDirectoryGivesNoAddressTwice` and a test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestARestoredAuthorityCatchesUpBeforeItSigns` holds the lesson.

## In a fleet

`init` in a disk's snapshot still gave an address twice, as it only read a database that had gone back too. It now waits until the authority has caught up with the lighthouses,
passes over the addresses that they hand back, and [records its hosts](init-and-join-share-a-name.md) before it writes their files. `TestInitInASnapshotGivesNoAddressTwice` shows it.
A tester, a model, found the other side of that (`t3-init-is-stuck-after-restore`): after a restore, `init` picked the same taken address for ever.
A network with no authority has no second copy to ask, so there the limit stays.
By reasoning, no check can end it: `init` sees the same files in a snapshot as in a directory that lay idle. A boot ID in the stamp would refuse after every reboot and miss a snapshot with memory, and random addresses would only make a clash rarer.
`TestInitWithNoFleetGivesNoAddressTwiceInASnapshot` expects that failure.
