# An upgrade or a downgrade undid revocations

**Found by** the `policy` and `admin` testers, models. Scripts: `policy-upgrade-forgets-revocation` and `admin-downgrade-readmits-revoked`.

**How it showed.** With a full disk, `laneway upgrade` took a server back to the stored policy, which it called confirmed. Any upgrade turned `unconfirmed` into `confirmed`. A handover to da8302b exited 0 and dropped the whole policy.

**Cause.** The fleet's state was not handed over, and a new agent took an open gate for a confirmation. Nothing asked whether the successor knew of fleets.

**Fix.** The setup of a handover carries the policy, certificates and freshness, and the successor loads from them as a reload does. The gate holds the freshness, so it also outlasts a failed upgrade.
A member refuses a successor from before fleets, and refuses 0.2.0 while its disk is behind.

**Wrong turns.** Neither old program says whether it knows fleets, so an unrelated flag of the stream tells them apart. We first took `ReadsTagged`, which came after 0.2.0. The test with the real binary showed that. `ReadsMore` is the one.
The refusal must not ask for a restart, since a package would then make one.

**Cost.** 0.2.0 hands no freshness over, so its successor makes no new tunnel until it is confirmed. With the authority in reach that takes one request.

**Tests.** `TestAnUpgradeKeepsARevocationThatTheDiskLacks` and `TestAHostGoesOnFromTheStateThatTheFirstReleaseWithFleetsStored`.
