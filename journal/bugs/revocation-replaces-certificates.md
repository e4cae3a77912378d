# A revocation replaced the other hosts' certificates

**Found by** the `operator3` tester, a model. Script: `operator3-revocation-undoes-demotion`, `operator3-revocation-pins-certificate`.

**How it showed.** A host whose certificate had been changed by hand got the directory's older one back. If that had expired, the host did not get the blocklist.

**Cause.** A revocation ran `update`, which [always sends the `.crt`](update-skips-signed-cert.md).

**Fix.** It runs `block`, which sends neither a certificate nor `trust.yml`. Comparing the two certificates' dates was rejected, as it guesses which one is meant. `update` still overrides a certificate that was changed by hand.

**Test.** A test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestAHostsOwnBlocklistAndCertificateStay` holds the lesson.
