# A hung update woke, and undid a later revocation

**Found by** the `ops4` tester, a model: `ops4-woken-host-undoes-later-block`.

**How it showed.** `block` hung on a host and was given up. A second revocation succeeded there. The first then woke, installed its shorter list, and let the second revoked host back in.

**Cause.** A host's shell outlives its `ssh`. The check that the directory is not behind the host was made before the call, on the CA's machine.

**Fix.** After the trial, the host takes a lock, and goes on only if its `applied-by-fleet.yml` is still the one that was checked.

**Cost.** A call that hangs while it holds the lock makes later ones fail on that host, until it ends.

**Rejected.** Locking `/etc/laneway` itself: any user of the host could hold up a revocation.

**Test.** A test of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestNothingLowersAHostsSerial` holds the lesson.
