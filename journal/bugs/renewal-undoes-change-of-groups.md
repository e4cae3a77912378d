# A renewal undid a change of groups that overlapped it

**Found by** the `ops3` tester, a model: `ops3-renewal-undoes-change-of-groups`.

**How it showed.** A host was demoted while `cert renew` wrote 900 files. All exited 0, and the host got its group back.

**Cause.** `cert renew` held the directory's lock only while it added to the ledgers.

**Fix.** It holds each directory's lock from before it reads the blocklist until the last file is written. It asks for the CA's passphrase first.

**Test.** `TestRenewReadsNothingUntilItHasTheDirectory`, in `internal/cli/certcmd`.
