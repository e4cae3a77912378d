# A host's own file overrode the export of a rollback

**Found by** a tester, a model. Script: `t-operator-rollback-file-is-overridden`.

**How it showed.** After `rotate-ca`, a host with `nebula.yml` had its `fleet.yml` replaced by an export, as the manual said. Nebula started with the retired certificate.

**Cause.** The manual's step was wrong: in Nebula, the file that sorts last wins.

**Fix.** The step now gives a name that sorts last. A host also reports the last of its files that sets a credential, and if that would override `fleet.yml`, `export` says so and gives a name that works.

**Not chosen.** Refusing. `export` writes to standard output, so it cannot see the name that the file gets on the host, and nothing in an earlier file can outrank a later one.

**Test.** `TestAnExportNamesAFileThatWouldOverrideIt`.
