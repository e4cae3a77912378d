# An export with no name stopped Nebula 1.6 unannounced

**Found by** a tester, a model. Script: `t-operator-nameless-export-stops-old-nebula`.

**How it showed.** A version 1 fleet trusted a version 2 CA, and 1.6.1 did not start on the file.

**Cause.** Only the named form checked the CAs' formats.

**Fix.** Both warn. That Nebula still refuses the file, as no file can make it trust such a CA.

**Test.** `TestAnExportForAnyHostWarnsOfACAThatOldNebulasRefuse`.
