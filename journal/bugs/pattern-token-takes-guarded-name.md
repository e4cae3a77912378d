# A token with a pattern could take a guarded name

**Found by** a tester, a model. Script: `policy-pattern-token-takes-guarded-name`.

**How it showed.** A holder of the token for `render-*` joined as the revoked `render-master`, whom the rules admit. A token with no limit could not.

**Cause.** `checkName` took a match of the pattern for a grant of the name.

**Fix.** Only a token made for that very name grants it.

**Cost.** A host that the rules name needs a token of its own.

**Test.** `TestAPatternGrantsNoGuardedName`.
