# A join got the name that `init` had just given out

**Found by** a tester, a model. Script: `ledger-init-and-join-share-a-name`.

**How it showed.** Within 5 s of `init files`, a token joined as `files`. Both hosts stayed live. `cert sign` gave out a member's address with no warning.

**Cause.** `init` only read the database, `cert sign` did not even that, and the authority read the directory every 5 s.

**Fix.** Both check and record in one transaction, before they write a file. `cert sign` refuses another member's name or address, and warns of a host that has not joined.

**Tried or considered.** [The design](../fleet-rights.md) has the options that were dropped.

**Cost.** Signing in a fleet's directory needs a running authority.

**Test.** `TestWhatACommandSignsIsTakenAtOnce`, `TestInitCanBeRepeatedAfterItHasFailedToWrite`.
