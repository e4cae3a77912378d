# Partly open: a narrowed gateway passed for a renewal of what 0.2.0 recorded

> **Open: traffic stays down.** A host whose own blocklist names a certificate that 0.2.0's authority signed and replaced also refuses a successor with fewer subnets. Take the entry out once that has expired.

**Found by** a developer, a model. It is what [the fix for other gateways](renewal-escapes-own-blocklist.md) left.

**How it showed.** A gateway was signed again with fewer subnets, and a host put the old certificate on its own blocklist. If 0.2.0 had recorded that one, the host refused the new one too.

**Cause.** 0.2.0's entries have no subnets, so the authority told the host of none, and any certificate has all of those.

**Fix.** An entry is completed whenever its certificate is at hand: in the host's row before another replaces it, in the CA's directory, which is read again after the upgrade, or from a ledger's entry.

**Still open.** 0.2.0's authority kept no copy of a certificate that it had signed and replaced. The gateway is refused until the host drops that entry, which it can once the certificate has expired.

**Not chosen.** Sparing every successor of such an entry would admit the plain renewals that the list is meant to keep out. Signing the certificate again to compare fingerprints takes a guess at its subnets, and P-256 never signs alike.

**Test.** `TestANarrowedGatewayIsNoRenewalOfWhatTheLastReleaseRecorded`, which also shows what is open.
