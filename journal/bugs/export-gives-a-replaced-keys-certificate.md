# An export had the certificate of a replaced key

**Found by** a tester, a model. Script: `t-operator-export-gives-a-replaced-keys-certificate`.

**How it showed.** A host had been signed again by nebula-cert, with a new key, and its certificates lay in subfolders. For half of such hosts the export had the old key's, and Nebula did not start.

**Cause.** A certificate that is only on record gives its row no time, so that any other copy outranks it. Both certificates ended with the CA, so the keys' bytes decided. An old one in the top folder always won.

**Fix** (`fleet/store/machines.go`). Such a key ranks by when its certificate was signed.

**Not chosen.** Storing that time in the row would change how copies merge, and would not mend stored rows.

**Test.** `TestAnExportIsForTheKeyThatWasSignedLast`.
