# Joining gave a host the groups of an expired certificate

**Found by** a tester, a model. Script: `admin-adoption-revives-expired-grant`.

**How it showed.** A key was once signed as `admin`, for a short while. The host joined as an artist, and was renewed as an admin for good.

**Cause.** Certificates in `issued.pem` counted like those in use, and the one that began last won, even over what the host showed.

**Fix.** Those are only recorded. A host joins with the certificate that it shows, unless a command has chosen another, or a later one grants less.

**Tried or considered.** Giving it the groups common to both was considered. That is safe, but leaves a host with none if a stray file names others.

**Test.** `TestAHostJoinsWithTheGroupsThatItHas`.
