# A lighthouse that came back denied a host that had renewed

**Found by** a tester, a model. Script: `t-operator-returning-lighthouse-denies-renewed-hosts`.

**How it showed.** A host's certificate was renewed, and the old one ended, while the lighthouse was down. DNS then said NXDOMAIN for the running host for 38 s, until its next report.

**Cause.** While it was learning, the lighthouse took any record of a name as certain, even one from its disk.

**Fix** (`dns/zone.go`). A record is certain only once its host has connected since the start. An upgrade hands that on.

**Not chosen.** Doubting only expired certificates. One that is blocked, or whose CA has gone, may have been replaced too.

**Cost.** For 2 minutes after a start, a revoked host's name gets SERVFAIL and not NXDOMAIN. It never gets an address.

**Test.** `TestAReturningLighthouseDeniesNoHostThatMayHaveRenewed`. `TestANameIsJudgedByWhatIsTrustedNow` required the wrong answer right after a restart. It now wants SERVFAIL then, and NXDOMAIN afterwards.
