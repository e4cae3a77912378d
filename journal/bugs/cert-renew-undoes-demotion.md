# `cert renew` gave a demoted host its group back

**Found by** a tester, a model. Script: `admin-cert-renew-undoes-demotion`.

**How it showed.** `fleet groups` took `admin` away. A routine `cert renew *.crt` renewed the stale file, and the authority sent that to the host.

**Cause.** `Host.Learn` let the latest certificate win, and `cert renew` knew nothing of the fleet.

**Fix.** `cert renew` leaves out what the fleet has revoked or demoted, and its renewals change no rights. What another tool signs with a denied group is blocked, under a new key too.

**Tried or considered.** [The design](../fleet-rights.md) has the options that were dropped.

**Cost.** `nebula-cert` cannot promote a host that has joined or whose groups the fleet has set.

**Test.** `TestCertRenewChangesNoHostsGroups`, `TestNoOtherToolUndoesADemotion`, `TestAMemberGainsNothingByShowingACertificate`. `TestAChangeOfGroupsThatARestoreHasLostRevokesNobody` guards against the fix going too far.
