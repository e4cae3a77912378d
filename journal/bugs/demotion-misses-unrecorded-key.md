# A demoted host kept its group by a certificate that was not on record

**Found by** a tester, which is a model. Script: `v1-demotion-misses-unrecorded-key`.

**How it showed.** After `fleet groups web guest`, an earlier certificate whose file `nebula-cert` had replaced still reached the admins' port on a joined host.

**Cause.** A demotion listed only fingerprints. The policy's expulsions, which need none, were for `revoke` alone.

**Fix.** The policy has the name, first address and groups of each machine whose groups have been set. Joined hosts refuse a certificate of that machine which had begun by then and has another group. An entry has the groups of all the machine's sound keys, so it never refuses a certificate that the authority thinks sound.

**Tried or considered.** An expulsion would also refuse an unrecorded certificate that is within the grant, and may be the one in use. With no time in the entry, a peer with an old policy would refuse every later promotion.

**Cost.** About 80 bytes of a policy for each such machine, up to 1,000, and a new policy for each change of groups. Our certificates are backdated by five minutes. So a host that gains a group within that time of its last change is refused by a peer until that has the new policy. Nebula and 0.2.0 hosts [know only fingerprints](revoked-host-returns-off-record.md).

**Test.** `TestADemotionCoversCertificatesThatAreNotOnRecord`.
