# Under its unit, the authority missed that root took a CA out

**Found by** a tester, a model. Script: `t-operator-dropped-ca-stays-trusted-under-the-unit`.

**How it showed.** Root copied a partner's `ca.crt`, with mode 0600, to `other-cas.pem`, and ran `fleet trust`. Emptying the file later did nothing until root ran another fleet command.

**Cause.** The unit's user could not read the file, and only logged that. So it was with a blocklist, or a certificate from `nebula-cert`.

**Fix** (`ShareWithOwner` in `cli/certcmd`). At `fleet trust` and at each import, root gives such files to the directory's owner. It passes over links to the outside, which that user could make to any file.

**Not chosen.** `CAP_DAC_READ_SEARCH` would let a network service read every file of the machine.

**Test.** `TestRootLetsTheAuthorityReadWhatItHasPutInTheDirectory`.
