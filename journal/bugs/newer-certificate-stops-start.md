# A newer kind of certificate in a bundle stopped the start

**Found by** a tester, a model, that compared us with Nebula 1.12's source. Script: `field-newer-certificate-stops-start`.

**Cause.** Every block of `pki.ca` and `pki.cert` had to be usable. Package `cert` parses a certificate of any curve, so a post-quantum CA failed later, as "not self-signed".

**Fix.** `pki.UsableCerts` leaves out, with a warning, a whole block with an unknown `NEBULA CERTIFICATE V…` banner or curve. That can only admit fewer.
A damaged block still fails, and so does a file with nothing else. The daemon, `cert verify` and `cert print` of a file use it. The last used to print a 64-digit fingerprint that would block nobody.

**Rejected, by reading.** Skipping in `ParseCerts` itself: `init` would no longer see a post-quantum host's address, and would give it out again.

**Test.** `TestNewerCertificatesAreSkippedWhileOneIsLeft`.
