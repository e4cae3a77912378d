# A later file could not turn off ECN or DSCP

**Found by** the `ops2` tester, a model: `ops2-later-file-cannot-turn-off-ecn`. b7a7fb0 has it too.

**How it showed.** `listen.ecn: false` and `listen.dscp: 0` drew a warning, and the earlier value stayed.

**Cause and fix.** Both were missing from the list of keys that only Laneway reads.

**Test.** `TestLaterFileTurnsOffECNAndDSCP`, in `internal/config`.
