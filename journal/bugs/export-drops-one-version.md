# `fleet export` dropped one of two versions

**Found by** a tester, a model. Script: `admin-export-drops-one-version`.

**How it showed.** A host's two versions were in two files. The export had the later alone, and Nebula 1.9 peers lost the host at its next start.

**Cause.** Certificates were paired only within a file.

**Fix.** One is paired with its key's other version if both are valid, of one CA, and grant the same. So are those of `cert sign` and `cert renew`.

**Cost.** Signing one version no longer ends the other. A host drops it by joining with one alone.

**Test.** `TestExportHasBothVersionsFromTwoFiles`.
