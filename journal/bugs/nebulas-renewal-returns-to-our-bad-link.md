# Partly open: a Nebula's renewal brings its tunnel back to our narrow or lossy link

**Found by** the `wlinks4` tester, a model: `wlinks4-nebulas-renewal-returns-to-our-narrow-link`. Promises C4, N7.

**How it showed.** A busy tunnel had left our first link for a backup with another address, and the Nebula renewed. If that link was narrow, 1.0 to 1.2 s were lost. Release b7a7fb0 does the same.

**Cause.** `firstPath` put the new tunnel on the old one's path only if the call came to the address in use. Nebula calls our first address.

**Fix.** The address that was called no longer counts. The old tunnel must still be held down, flowing and answered, at the same address of the peer's.
The script lost nothing in four runs, one of them lossy and one at a round trip of 50 ms.

**Still open.** In 9 of 48 runs on a busy machine, the new tunnel began on the backup and at once roamed to the first link. It then loses a second, as before.
Most likely it follows another packet that the Nebula had sent to the address that it called. No fix for that has been attempted.

**Test.** `TestANebulasRenewalKeepsOffOurNarrowLink` (e2e) failed one run of three before. The roam is its expected failure.
