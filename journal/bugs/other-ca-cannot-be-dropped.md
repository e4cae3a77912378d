# Another CA was trusted for ever

**Found by** a tester, a model. Script: `admin-other-ca-cannot-be-dropped`.

**How it showed.** A partner's CA was taken out of `other-cas.pem`. After a restart and a new CA, its hosts were still admitted, with no problem in `fleet status`.

**Cause.** Only the first start read those files. A host that joins also has the CAs of that day in its own `config.yml`.

**Fix.** A CA that a directory has listed, and lists no longer, is dropped. The policy names it, so hosts ignore it in their own files too. `fleet trust` adds what the files list, and `fleet status` says when the two differ.

**Tried or considered.** Following the files both ways would let a restored backup bring a CA back. Dropping whatever a directory lacks would let a second authority undo `fleet trust`, so each notes in `other-cas.json` what it has listed. With no command, a file that was missing for a moment would cut a site off for good. `rotate-ca` used to write over a CA that was bundled in `ca.crt`, which would now have dropped it.

**Cost.** A new command, and a field in the policy. A file that was deleted under 0.2.0 needs `fleet trust`.

**Test.** `TestAnotherCAIsDroppedWithItsFileAndComesBackOnlyByACommand`, `TestACopyOfTheDirectoryDropsNoCAThatItNeverHad`.
