# A host with an expired certificate could not give the authority what it waited for

**Found by** a tester, which is a model. Scripts: `policy-expired-lighthouse-deadlocks`, `policy-expired-host-stranded-after-restore`.

**How it showed.** A lighthouse needed a renewal to start, and the authority needed that lighthouse to renew. After a restore, a host whose policy the database lacked never started again.

**Cause.** `RenewExpired` made one request of its own, with no ledger, and ignored what the reply asked for.

**Fix.** It syncs through the same code as a running host, until it has a certificate. The error gives the authority's reason.

**Cost.** A lighthouse that cannot be renewed takes about 30 s to give up. It stores the ledger meanwhile, which `rotate-ca` needs once the CA has expired.

**Test.** `TestAnExpiredLighthouseIsRenewedByTheAuthorityThatWaitsForIt`, `TestAnExpiredHostIsRenewedByAnAuthorityThatLacksItsPolicy`.
