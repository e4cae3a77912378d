# A Nebula's renewal brought its tunnel back to our narrow or lossy link

**Found by** the `wlinks4` tester, a model: `wlinks4-nebulas-renewal-returns-to-our-narrow-link`. Promises C4, N7.

**How it showed.** A busy tunnel had left our first link for a backup with another address, and the Nebula renewed. If that link was narrow, 1.0 to 1.2 s were lost. Release b7a7fb0 does the same.

**Cause.** `firstPath` put the new tunnel on the old one's path only if the call came to the address in use. Nebula calls our first address.

**Fix.** The address that was called no longer counts. The old tunnel must still be held down, flowing and answered, at the same address of the peer's.
The script lost nothing in four runs, one of them lossy and one at a round trip of 50 ms.

**What that left.** In 9 of 48 runs on a busy machine, the new tunnel began on the backup and at once roamed to the first link. It then loses a second, as before.
Most likely it follows another packet that the Nebula had sent to the address that it called.

**Second fix.** The hold-down is in the [peer's record](../peer-records.md), and no tunnel roams to a path that is held down while its own is answered. The roam showed in none of 13 runs. At the old rate that would happen one time in 15.

**Test.** `TestANebulasRenewalKeepsOffOurNarrowLink` (e2e) failed one run of three before. It now fails for the roam too.
