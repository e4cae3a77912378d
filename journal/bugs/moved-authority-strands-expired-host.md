# A host that expired while the authority moved was stranded

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-moved-authority-strands-expired-host`.

**How it showed.** A host that was off during the move came back with an expired or blocked certificate, and never got another.

**Cause.** A new address came only through a tunnel, which needs a good certificate.

**Fix.** The host asks its lighthouses for [directions](../fleet-directions.md), outside any tunnel.

**Tests.** `TestAnExpiredHostFindsAnAuthorityThatHasMoved` and `TestAHostWhoseCertificateIsBlockedFindsAnAuthorityThatHasMoved`.
