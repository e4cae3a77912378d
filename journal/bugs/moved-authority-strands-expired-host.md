# A host that expires while the authority moves is stranded

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-moved-authority-strands-expired-host`.

**How it showed.** A host that was off during the move came back with an expired or blocked certificate, and never got another.

**Cause.** From the code: a new address comes only through a tunnel, which needs a good certificate.

**Open.** No fix was tried, for lack of time. Set `fleet.authorities` on that host.

**Test.** None yet.
