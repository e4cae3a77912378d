# The steps for admitting a host again failed once its old CA had expired

**Found by** the `ops4` tester, a model: `ops4-readmission-stops-at-expired-ca`.

**How it showed.** `block $(hosts)` failed on that host with "no CA is valid", so `update $host` never ran.

**Cause.** A revoked host misses each change of CA, and `block` sends it none.

**Fix.** The page has `update $host` first.

**Test.** `TestAHostIsAdmittedAgainAfterItsCAHasExpired`, in `packaging`.
