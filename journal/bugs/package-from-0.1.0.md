# The package left a host of 0.1.0 unable to start, or deaf to its blocklist

**Found by** a tester, which is a model, under real systemd: `upgrade-package-from-010`.

**How it showed.**

1. `/etc/laneway` held a directory of root's. `dpkg` warned and exited 0, and after the next crash or boot the daemon never started.
2. The package's handover failed, and it advised `laneway upgrade`. After that the daemon read only `config.yml` for good, though `systemctl reload` succeeded.

**Cause.** The unit's default went from one file to its directory when the package was unpacked, whether or not the directory would pass. And the advice after a failed handover ignored that the path had changed.

**Fix.** Before unpacking, a script that finds 0.1.0's unit keeps the old path in a drop-in. After unpacking, the drop-in goes if the directory passes `-test` or the operator has named a path.
Otherwise it stays, the package prints the command that finishes the change, and each later package tries again. Where the path is to change, or the daemon is 0.1.0's, the advice is a restart.

**Rejected.**

- Judging by the running daemon's command line misses a host whose daemon is stopped.
- Writing the path into `/etc/default/laneway` edits the operator's file, and could never be undone safely.
- Skipping a directory that cannot be read, or falling back to one file at each start, would pass over a blocklist in silence.

**Cost.** Until the operator acts, such a host reads no blocklist beside `config.yml`, as under 0.1.0. Its blocklist digest then differs from the fleet's.

**Test.** `PackageUpgradeFromTheUnitThatReadOneFile` (a test that went with [the older builds](../older-builds.md)) in `packaging`.

## A persistent device and a rollback

The same tester saw that Nebula 1.11.1 cannot open the `multi_queue` device that the manual advises. The kernel refuses a user whose flag differs from the device's, and Nebula sets it only
if `routines` is above 1. The operator makes that device, and its flag cannot be changed, so the advice was what was wrong. It now names the step.

## One failure on a busy machine

The script once found the daemon still down 8 s after its crash, and kept no log. Its first case was then run 48 times, by four machines on two loaded cores. The daemon always came back, in four runs after 9 to 11 s.
In those, systemd saw the crash and restarted after 2 s, and the one start took 5 to 7 s. 0.1.0's had taken 4 to 6 s just before. So that is no fault of the package. Whether the start waited for CPU or for a lock of the kernel's was not traced.
