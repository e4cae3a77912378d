# A rollback readmitted the renewal of a barred peer

**Found by** a tester, a model. Script: `t-operator-rollback-readmits-a-renewed-peer`.

**How it showed.** Laneway refused the renewal of a peer on the host's own blocklist. After a rollback, Nebula admitted it.

**Cause.** The host did not report that list, so the export had only the fleet's.

**Fix.** A host reports [whose certificates its list names](renewal-escapes-own-blocklist.md), and the export blocks their renewals. A reload that changes the list reports at once. For a host that never joined, `--config` gives the list.

**Not chosen.** Reporting the fingerprints. An adopted network lists hundreds that have expired, which would not fit a report, and the authority forgets a fingerprint a few renewals later.

**Limits.** Nebula knows only fingerprints, so it needs another export after the peer's next renewal. For a host that bars more than about 40 peers, `export` stops until it is given `--config`.

**Tests.** `TestAnExportRefusesTheRenewalsOfAPeerOnTheHostsOwnBlocklist` and `TestAnExportNeedsTheSettingsOfAHostThatBarsTooManyToReport`.
