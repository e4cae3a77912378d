# A host refused a lighthouse whose groups were set twice

**Found by** a tester, a model. Script: `t-ops-promoted-lighthouse-is-refused`.

**How it showed.** A lighthouse's groups were set twice in 5 minutes, and a host was off for the second change. It started with no authority, refused the lighthouse, and stayed shut.

**Cause.** A host [refuses a certificate with other groups that began before a grant](demotion-misses-unrecorded-key.md), and the fleet backdates by 5 minutes. For any other peer the next policy ends that. Here only the refused peer had it.

**Fix** (`policy/grants.go`). A lighthouse's certificate is taken to be backdated. One that the fleet signed before the grant is on the blocklist anyway.

**Not chosen.** Backdating less after a grant would cut a host off from peers with slow clocks, and would not help `cert sign`.

**Cost.** A certificate for a lighthouse that `nebula-cert` signed in the 5 minutes before its demotion, and that is not on record, stays valid.

**Test.** `TestAHostThatMissedALighthousesPromotionStillAdmitsIt`.
