# An export with no name cut a host off

**Found by** a tester, a model. Script: `admin-nameless-export-cuts-host-off`.

**How it showed.** After a new CA, a revocation was sent by `fleet export >fleet.yml`. Nebula fell back to its retired certificate, and made no new tunnel.

**Cause.** Both forms go to one file, and only the named one has the certificate.

**Fix.** The form with no name is refused while a host that needs exports has a certificate which is in no file of the CA's directory. It names those hosts. `--force` prints it for the others.

**Tried or considered.** Two file names cannot be enforced, as the command prints to standard output, and the older file's `pki.ca` could win. A mark in the host's row would miss what 0.2.0 renewed.

**Cost.** A script that sends the nameless file in such a fleet needs `--force`.

**Test.** `TestAnExportLeavesAHostItsOtherCAs`.
