# A restore dropped a CA that had been trusted again

**Found by** a tester, a model. Script: `t-fleet-restore-drops-a-trusted-ca`.

**How it showed.** Another site's CA was taken out, and later trusted again. A backup from between was restored, and that site was cut off.

**Cause.** The ledger brought the CA back. The backup's notes said that the directory had listed it, and its `other-cas.pem` lacked it, which passed for a new edit.

**Fix** (`TakenOut` in `cli/certcmd`). The note says when the CA was first missed, and that drop ends only an earlier addition. Status tells that the directory lacks the CA.

**Not chosen.** Deleting the note once the drop is made. A database that then went back, before a ledger had the drop, would trust the CA for good.

**Limit.** A copy from the 5 s between the edit and its note still drops the CA, which is the safe side.

**Test.** `TestARestoreDropsNoCAThatWasTrustedAgain`.
