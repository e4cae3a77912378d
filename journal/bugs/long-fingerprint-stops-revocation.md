# One blocklist entry of a newer kind stopped every revocation

**Found by** a tester, a model, that compared us with Nebula 1.12's source. Script: `field-long-fingerprint-stops-revocation`.

**Cause.** A reload was all or nothing. A post-quantum fingerprint has 128 digits, so a list with one was refused, and the host revoked beside it stayed in. Any typo in any key did the same.

**Fix.** 128 digits are accepted. And a refused reload, whatever its cause, adds every sound entry to the list in force, and takes none away.
Each file is read by itself for that, and the walk goes on past a broken link.

**A trap.** Spaces within a fingerprint are allowed, and YAML folds an entry that lacks its dash into the one above. With the longer form, the two would
have passed as one and blocked nobody. That stays an error. Two entries with nothing at all between them cannot be told from one, so both halves are blocked.

**Rejected, by reasoning.** A warning in place of the error: a mistyped revocation would exit 0. Picking hex out of YAML that does not parse: a rule's `ca_sha` looks the same.
So entries in a file whose own YAML is broken are not applied.

**Tests.** `TestARefusedReloadStillRevokes`, `TestRevocationsOutlastAnyOtherMistake`, `TestAPostQuantumFingerprintIsAnEntry` and `TestBlockingAddsToTheList`.
