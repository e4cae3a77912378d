# A blocklist behind a broken link to a folder was dropped in silence

> **Open: someone is let in.** With no state directory, a host misses a blocklist in a folder that is not mounted. Put that in `/etc/fstab`.

Found by a tester, which is a model. Scripts: `guards-blocklist-behind-broken-folder-link`.

## How it showed

The configuration's directory linked to a shared folder with `blocklist.yml`. With the folder unmounted, `-test -strict` and a reload exited 0, and the revoked host's pings went from 0 of 3 to 15 of 15.

## Cause

A broken link was an error only if its own name ended in `.yml` or `.yaml`.

## Fix

A broken link is also an error if its name has no extension or ends in `.d`, as a folder's does. Any other, but for an editor's lock, is a warning. A file that is renamed away during the walk is no link, and is passed over.

The cost: a host with such a link, which Nebula starts, does not start until the link is mended or removed.

## What was tried or considered

The tester proposed to refuse every broken link. That would stop a host over a stale `old.crt`, which hides nothing.

## An empty mount point

The unit starts before remote mounts, so a blocklist in a shared folder was missed at every boot. A folder with no YAML in it is now an error if `/etc/fstab` or an enabled unit in
`/etc/systemd/system` mounts something there, and nothing is mounted. systemd starts the daemon again every 2 s. The cost: if that mount needs the overlay, the host never starts.

Refusing every link to an empty folder would stop hosts that have no blocklist yet, and miss a mount point inside the directory.

A mount point that `fstab` names by a link with another name is found only if the configuration goes through that link, as following every entry would hang on a dead server.

## A folder that is mounted by hand

No check of the files can find it: a host whose folder is simply empty looks the same, and must start. So the daemon records, in its [state directory](../state-directory.md),
the entries that each subfolder gave. If the folder, or what is left of its path, is still there but holds no YAML, they stay in force, with a warning. Any `.yml` there, or removing the folder, ends that.

Rejected, by reasoning: keeping every entry that was ever seen, since a host could never be admitted again; and keeping those of any file that vanishes, since deleting `blocklist.yml` is how Nebula's users clear it.
Refusing to start would strand a host whose mount needs the overlay. The check of `fstab` stays, because the record knows nothing of a first start, or of entries added while the host was off.

A tester, a model, found three ways in which a lost mount still admitted a revoked host. In each, the record that was used was older than the list in force.

| Before the mount was lost | What happened | Now |
|---|---|---|
| The state directory was full or read-only | A reload read the outdated file first, and then passed over what the daemon knew | Only a start reads the file |
| A refused reload had added the entry | It was in force, but in no folder's record | It is recorded and stored like any other |
| There was no state directory, as after an upgrade from da8302b | The next upgrade dropped the whole list, with no warning | The record is handed over |

## YAML under the mount point

The rule above took any YAML in the folder for a sign that it was mounted, so an old copy under the mount point hid the loss. The record now also has the entries of each mount, by the kernel's table.
If that mount has gone, files beneath it are read, and they lack an entry, its list stays in force until it is mounted again or the folder is renamed. That covers a link to one file on a share too.
The key is the mount's absolute path, which 0.2.0 passes over. The mount of the configuration's own directory is left out, since the unit's sandbox makes mounts that a run by hand lacks.

A record that the disk refuses is written again every 5 s. Failing the reload was proposed, but its entries are in force by then, and must be.

**Still open.** A start with no record, or with a disk that has been full since the entry came, cannot tell a share that is mounted by hand from a plain folder. Their files are the same.
Keeping the record in the configuration's own `state` folder, as a member does, was weighed and not built. The unit has a state directory already, and a trial run as root would leave a folder that stops a host with no fleet.

## Tests

`TestABrokenLinkThatMayBeAFolderIsRefused`, `TestAFolderThatAwaitsItsMountIsRefused`, `TestAFolderThatLostItsYAMLKeepsItsBlocklist` and `TestABlocklistOutlastsItsFoldersMount`.
The last replaces an expected failure that asked for every empty folder to be refused.
`TestAnOutdatedRecordOfTheBlocklistAdmitsNobody` and `TestWhatARefusedReloadRevokedOutlastsItsFoldersMount` cover the table.
`TestYAMLUnderALostMountHidesNoBlocklist` uses a real mount, and `TestAStartWithNoRecordNoticesALostMount` shows what is open.
