# Partly open: a blocklist behind a broken link to a folder was dropped in silence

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

**Still open:** a folder that is mounted by hand or by a script. No check at the start can find it: a host whose folder is simply empty has the same files and mount tables, and must start.
Only a record of an earlier run could differ, and the daemon keeps none. A mount point that `fstab` names by a link with another name is found only if the configuration goes through that link, as following every entry would hang on a dead server.
A reload warns when the blocklist loses an entry (`TestADirectoryFromABackupUndoesNothing`).

## Tests

`TestABrokenLinkThatMayBeAFolderIsRefused`, `TestAFolderThatAwaitsItsMountIsRefused`, and `TestAFolderThatIsMountedByHandIsMissed` as a known bug.
