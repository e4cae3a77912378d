# Adoption revoked a host whose superseded certificate was listed

**Found by** a tester, a model. Script: `t3-adoption-revokes-a-live-host`.

**How it showed.** A host had gained a group, and its earlier certificate was on the blocklist. The authority's first start revoked it for good, with no word.

**Cause.** Any certificate that grants all that a listed one did was taken for a renewal that had escaped the list.

**Fix.** A later file that grants more shows a promotion, and the entry then ends only itself. One that grants the same still revokes the host, and `fleet status` now says so.

**Tried or considered.** Revoking nobody by inference would let in, and renew for good, a revoked host whose file was renewed without `--blocklist`. Nothing tells that from a tidy operator's entry.

**Test.** `TestListingASupersededCertificateRevokesNoPromotedHost`, `TestStatusTellsOfAHostThatAnEarlierEntryHasRevoked`.
