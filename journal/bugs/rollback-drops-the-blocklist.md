# Going back to the package of 0.1.0 let revoked hosts in

**Found by** the `ops2` tester, a model, under real systemd: `ops2-rollback-to-010-drops-blocklist`.

**How it showed.** The blocklist held after the rollback, since a handover keeps its path. After the next restart the revoked host was answered.

**Cause.** The unit of 0.1.0 reads only `config.yml`.

**Fix.** As our package leaves, it looks at the unit that has replaced its own. If that reads one file, and the host read the directory, a drop-in keeps the directory. A later package removes it.
The unit is looked at because rpm does not tell a script the next version. The first fix left the reload of systemd to the new package's script, which rpm runs earlier (`vsteady-rpm-rollback-drops-blocklist`, by a tester that is a model).

**Test.** The rollback in `PackageUpgradeFromTheUnitThatReadOneFile` (a test that went with [the older builds](../older-builds.md)), which calls the script last, as rpm does. The tester's script uses the real package of 0.1.0.
