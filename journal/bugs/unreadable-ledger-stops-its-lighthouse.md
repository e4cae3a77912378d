# One record that did not open stopped a lighthouse for good

**Found by** a tester, which is a model. Script: `policy-new-fleet-on-old-lighthouse`. The damaged record was a lead.

**How it showed.** A lighthouse that had served another fleet never got a policy, so a revoked host still reached it. One damaged record would have kept a restore from all the others.

**Cause.** The authority refused the whole page, and the lighthouse offered it for ever.

**Fix.** Records that open are merged. A ledger with a damaged one does not vouch for a database that is behind it. One of which nothing opens is renamed, and a new one begun.

**Tried or considered.** The tester proposed the fleet's key in the file's name. An upgrade would then have emptied every ledger at once.

**Test.** `TestALighthouseSetsAnotherFleetsLedgerAside`, `TestADamagedRecordCostsNoOther`.
