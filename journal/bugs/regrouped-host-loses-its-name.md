# A host that lost a group lost its name for seconds

**Found by** the `clients` tester, a model: `clients-regrouped-host-loses-its-name`.

**How it showed.** After `fleet groups` took a group from an idle host, its name got NXDOMAIN for about 5 s.

**Cause.** The host took its new certificate, and sent the reload's update through the old tunnel. The lighthouse then blocked the old certificate and closed that tunnel. Nothing called it again until the next update.

**Fix** (`mesh/mesh.go`). When a lighthouse's last tunnel ends, and was made with a certificate that the host no longer holds, an update is due at once. The script then saw no NXDOMAIN.

**Not chosen.** Calling at every close, which would undo `laneway close`, and have a whole fleet call a lighthouse that is stopping.

**Limit.** The name is still gone for one handshake, or until a Nebula or a 0.2.0 next reports.

**Test.** `TestAHostShowsItsNewCertificateOnceALighthouseBlocksTheOld`.
