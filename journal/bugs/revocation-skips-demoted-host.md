# A revocation exited 0 and skipped a live host whose earlier certificate was listed

Found by a tester, which is a model. Script: `verify1-revocation-skips-demoted-host`. The fix for [renewal-readmits-revoked-host](renewal-readmits-revoked-host.md) caused it.

## How it showed

A host was signed again with the same key and fewer groups, and its old certificate was blocked. Every later script called it revoked and left it out, so the next revoked host still reached it. It got no renewal either.

## Cause

`hosts` and `cert renew` took any listed certificate to revoke its key. Daemons block certificates, not keys.

## Fix

`hosts` leaves a host out only if all of its `.crt` is listed. A listed certificate bars another with its key only if that one grants all that it did: the name, groups and networks. So a demoted host is renewed and updated like any other.

A host with a barred certificate that is not itself listed may be live on it, or shut out on the earlier one. It gets the lists and no certificate, and `update` fails and names it, which also stops a change of CA at its first step. `cert print --successors` gives the scripts the rule that `renew` uses.

The cost: one flag, and a host that is blocked by hand through a certificate with more rights than its `.crt` counts as demoted. Its `.crt` is valid in that case anyway, and `revoke` lists both.

## What was tried or considered

Looking at the `.crt` alone brings back `operator-update-readmits-blocked-host`. The tester proposed a mark for "superseded", but a directory that is in use has no such marks, and would fail until someone added them. A first version failed every `update` once a revoked host's expired entry had been pruned, which `operator-expired-revoked-host-renewed` showed only in an exit status. So `hosts` also leaves out a barred certificate that was revoked and has expired. The rule could be written again in `jq` in place of the flag, and the two would drift apart.

## Test

`TestAListedCertificateBarsOnlyThoseThatGrantAsMuch`, tests of the scripts.

**Pruning.** The page says to keep any one entry for each revoked host. The `verify6` tester, a model, kept the earlier certificate of a host that had lost a group, and `hosts` then
took the host for live, so that `update` failed on it (`verify6-pruned-demoted-host-counts-as-live`). `hosts` had asked whether the entry bars the `.crt`, which one with other groups does not.
It now leaves out a `.crt` that was revoked and has expired while any certificate with its key or name is listed. A test of the scripts shows it.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestADirectoryWithNoAuthorityOpensWhole` holds the lesson.
