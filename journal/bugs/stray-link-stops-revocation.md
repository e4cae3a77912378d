# A broken link in the CA's directory stopped every revocation

**Found by** the `operator3` tester, a model. Script: `operator3-stray-link-stops-revocation`.

**How it showed.** With a broken `inventory.yml`, the script exited 1 and revoked nobody.

**Cause.** The search for a host's certificates failed on any file that it could not read.

**Fix.** A broken link is a warning, unless it is a ledger. A broken `.crt` fails the update of that host alone.

**Test.** `TestABrokenLinkHoldsUpNoRevocation`.
