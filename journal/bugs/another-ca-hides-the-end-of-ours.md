# `doctor` advised a renewal that could not work

**Found by** the `ops3` tester, a model, by reading.

**How it showed.** A host trusted another site's CA, which outlasted its own. As its certificate ran out, `doctor` said to run `cert renew`, which refused: the certificate already ended with its CA.

**Cause.** The advice went by the last CA in `pki.ca` to expire.

**Fix.** The daemon also reports the end of its own CA, as `issuer_end`. It cannot tell another site's CA from a successor, so the advice names both cases.

**Test.** `TestAnotherSitesCADoesNotHideTheEndOfOurs`, in `daemon`.
