# A saved export passed for the host's own file

**Found by** a tester, a model. Script: `t-operator-saved-export-defeats-the-nameless-guard`.

**How it showed.** A host's export was saved in the CA's directory. The export with no name then needed no `--force`, and cut that host off.

**Cause.** The check took a certificate in any YAML file there for one that the host has in its own files.

**Fix** (`InHostsFiles` in `cli/certcmd`). Only YAML with a key counts. No export has one, however it was rewritten.

**Test.** `TestASavedExportDoesNotPassForTheHostsOwnFile`.
