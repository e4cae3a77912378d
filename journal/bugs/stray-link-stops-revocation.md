# A broken link in the CA's directory stops every revocation

**Found by** the `operator3` tester, a model. Script: `operator3-stray-link-stops-revocation`.

**How it showed.** With a broken `inventory.yml`, the script exited 1 and revoked nobody.

**Cause.** The search for a host's certificates failed on any file that it could not read.

**A fix, undone.** A broken link became a warning. The `vfleet` tester, a model, then linked a host's `.yml` into an inventory that was away: the revocation missed the certificate
there, and exited 0 (`vfleet-broken-link-hides-certificate`). That is worse than a failure that names the file.

**So it is refused on purpose**, as is an empty `.crt` (`vfleet-broken-crt-link-stops-revocation`). b7a7fb0 went on in both cases, as it did not look in those files.

**Test.** A test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestABrokenLinkHoldsUpNoRevocationAndIsNamed` holds the lesson.
