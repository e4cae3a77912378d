# `--trust-database` began too soon, never ended, and ignored what hosts knew

**Found by** a tester, which is a model. Scripts: `ledger-trust-database-never-ends`, `ledger-trust-database-takes-a-running-hosts-address`. The revoked host and the CA were known from the design.

**How it showed.** Joins that were retrying got running hosts' addresses. The process confirmed joins with no ledger for all its life. It renewed a revoked host whose certificate in the backup had expired, and signed with a retired CA.

**Cause.** The flag skipped every wait. A policy named only fingerprints, and merging one spared the signing CA.

**Fix.** The flag ends one [round](../fleet-rounds.md), after 7 s, or 16 s at an address that the hosts must first learn. It gives up only the lighthouses that were silent, until they return. A policy names the revoked keys. CAs merge one by one and only forward, so the signing one may be left with no key: joins then say to run `rotate-ca`, which needs none.

**Tried or considered.** Making a new CA unasked would cut off the hosts that have not joined.

**Cost.** 11 bytes of policy for each revoked key. Policies that 0.2.0 signed name none.

**Test.** `TestTrustDatabaseLeasesNoRunningHostsAddress`, `TestTrustDatabaseAtANewAddressWaitsUntilHostsCanKnowThat`, `TestTrustDatabaseLastsUntilTheLighthouseReturns`, `TestTrustDatabaseRenewsNoHostThatAnotherKnowsToBeRevoked`, `TestTrustDatabaseBringsBackNoCAThatAHostKnowsToBeRetired`, `TestNoMergeTakesACABack`.
