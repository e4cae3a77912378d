# An upgrade lost an AAAA record, or let a name outlive its CA

**Found by** a tester, a model, at 316aa351. Scripts: `t-clients-upgrade-loses-a-hosts-aaaa` and `t-clients-failed-upgrade-keeps-a-removed-cas-names`.

**How it showed.** A host with both versions of certificate lost its AAAA record at its lighthouse's upgrade. After an upgrade that failed late, a name went on resolving when its CA was removed.

**Cause.** The names of connected hosts were handed over without certificates, as those went with the tunnels. But the successor compares keys before it takes a tunnel's certificate, and a tunnel may not arrive at all.

**Fix.** Every record has its certificate, always. The three places that told the two kinds apart are gone.

**Not chosen.** Comparing fingerprints would have mended only the first. Encoding the certificates at the handover would lengthen its pause.

**Cost.** A lighthouse keeps and hands over a few hundred bytes more for each connected host. A name from 0.2.0 still has no certificate.

**Test.** `TestAnUpgradeKeepsTheCertificatesOfConnectedHosts`. Both scripts pass.
