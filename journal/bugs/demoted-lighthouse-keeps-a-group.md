# A demoted lighthouse kept a group by a certificate that was not on record

**Found by** a tester, a model, at 8ea72d74. Script: `v-fleet-demoted-lighthouse-keeps-a-group`. It came with cc14683f, as a cost that we had accepted and that the manual denied.

**How it showed.** A certificate that `nebula-cert` had signed in the 5 minutes before `fleet groups` opened the admins' port for its whole life.

**Cause.** [The cure for a promoted lighthouse](promoted-lighthouse-is-refused.md) added 5 minutes to the start of every lighthouse's certificate. `nebula-cert` does not backdate.

**Fix** (`policy/grants.go`). A lighthouse is judged as any host is. The two certificates cannot be told apart by their dates, so a promotion now needs the authority's signed word, which comes in the directions.

**Tests.** `TestADemotionCoversALighthousesCertificateUntilALaterGrant`, and `TestAHostThatMissedALighthousesPromotionStillAdmitsIt` for the promotion.
