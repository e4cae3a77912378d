# Renewal let a revoked host back in, and a restored host missed later revocations

Found by a tester, which is a model. Scripts: `operator-update-readmits-blocked-host`, `operator-expired-revoked-host-renewed`, `operator-commented-entry-hides-host`.

## How it showed

A host that was blocked by an earlier certificate, or whose expired entry was pruned, was renewed and admitted again. A host whose entry was commented out was left out of every later `update`, in silence.

## Cause

`cert renew` and `hosts` searched the blocklist as text, for the newest fingerprint alone. By reading, they also missed a P-256 signature's twin, took an unreadable or broken-linked list for an empty one, and called a host not revoked when `cert print` failed.

## Fix

Both read the list with package `config`, and count a host as revoked if any certificate on record with its key is listed (which was [too wide](revocation-skips-demoted-host.md)). `hosts` prints all or nothing, since `$(hosts)` drops its status, and names whom it leaves out. `revoke` also notes its fingerprints in `revoked.txt`, and an expired certificate that is there is not renewed even if all its entries are pruned.

## What was tried or considered

Never renewing an expired certificate is simpler, but then a late operator could not bring the fleet back.

## Test

`TestRenewLeavesOutAKeyWhoseEarlierCertificateIsListed`, `TestRenewLeavesOutARevokedCertificateThatWasPrunedOnceExpired`, `TestParseBlocklist`, tests of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestRenewalComesAtAboutHalfLifeAndNeverForARevokedHost` holds the lesson.
