# Under its unit, the authority missed that root took a CA out

**Found by** a tester, a model. Script: `t-operator-dropped-ca-stays-trusted-under-the-unit`.

**How it showed.** Root copied a partner's `ca.crt`, with mode 0600, to `other-cas.pem`, and ran `fleet trust`. Emptying the file later did nothing until root ran another fleet command.

**Cause.** The unit's user could not read the file, and only logged that. So it was with a blocklist, or a certificate from `nebula-cert`.

**Fix** (`ShareWithOwner` in `cli/certcmd`). At `fleet trust` and at each import, root gives such files to the directory's owner. It passes over links to the outside, which that user could make to any file.

That left a file which root moves in with no command afterwards. So the package's `laneway-fleet-files.service` does the same every 5 s, for as long as the authority runs. It can write nowhere else.

Another tester, a model, broke both at once. The unit's first form, `chown -R --from=root`, gave away a file that was hard-linked from outside, and the daemon then did not start (`v-fleet-files-unit-takes-a-hard-linked-file`).
And both passed over a file that root moved in from a login user (`v-fleet-moved-in-ca-stays-trusted`). Now any other owner's file is given, unless it has a second link.

**Not chosen.** A path unit misses changes while its service runs. `CAP_DAC_READ_SEARCH` would let a network service read every file of the machine.

**Tests.** `TestRootLetsTheAuthorityReadWhatItHasPutInTheDirectory`, and under systemd `TestTheAuthorityReadsWhatRootPutsInItsDirectory`.
