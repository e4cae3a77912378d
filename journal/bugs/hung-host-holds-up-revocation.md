# A host that hung kept a revocation from all later hosts

**Found by** the `ops3` tester, a model, by reading. Promise O24.

**How it showed.** If a command hung on one host while its `sshd` answered keep-alives, as on a stuck file system, `block` never reached the next host, and held the lock against another run.
An editor's lock in `/etc/laneway`, which is a broken link, made `block` fail on that host.

**Cause.** Nothing bounded a call. The trial copied with `cp -L` what the daemon ignores.

**Fix.** `timeout` ends the reading of a file after a minute, and any other call of `update` after three, which covers two slow reloads. It runs on the CA's machine, as a process that waits for a disk cannot be killed.
`on` has no limit for the operator's own commands. The trial leaves out `.#` files at the top of the directory.

**Cost.** Hosts are still taken in turn, so each hung one delays the rest by those minutes. A shell function named `ssh` or `scp` is no longer called.
A host that wakes may still install what it was sent, as after a lost connection. It has been named as not updated.

**Tests.** Tests of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestFleetStatusShowsWhatIsWrongWithEachHost` holds the lesson.
