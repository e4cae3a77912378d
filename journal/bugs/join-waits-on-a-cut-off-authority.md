# An authority with no database held joins until they gave up

**Found by** a tester, which is a model. Script: `ledger-join-waits-on-a-cut-off-authority`.

**How it showed.** 9 to 13 of 40 joins failed, though a second authority was well.

**Cause.** Each request waited for the database by itself.

**Fix.** While its own last step has failed, an authority answers 503 at once.

**Test.** `TestAnAuthorityThatHasLostItsDatabaseSaysSoAtOnce`.
