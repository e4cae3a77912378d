# Three changes of groups in one second revoked a host

**Found by** a tester, a model. Script: `ledger-quick-change-of-groups-revokes`.

**How it showed.** A group was given, taken and given again. Each command exited 0, and the host counted as revoked.

**Cause.** Certificates count seconds and Ed25519 is deterministic, so the third was the first, which was blocked.

**Fix.** `Keyring.Issue` moves the dates on by a second until the fingerprint is new. `cert sign` refuses such a certificate.

**Tried or considered.** Moving them back would never end for a certificate that begins and ends with its CA.

**Test.** `TestChangesOfGroupsWithinOneSecondRevokeNobody`.
