# A join that had failed left its groups to the next token

**Found by** a tester, a model. Script: `policy-failed-join-keeps-its-groups`.

**How it showed.** A join with an admin's token gave up, and the token was withdrawn. The machine joined with a guest's, and was an admin.

**Cause.** The first join had left a row, which the second adopted. By reading, repeating the join with the withdrawn token worked too.

**Fix.** A host that shows no certificate gets the name, groups and networks of the token that it shows, and its earlier certificate is blocked. It keeps the address. A withdrawn token finishes no join.

**Tried or considered.** Deleting the row as a join fails cannot work, as a lighthouse's ledger would bring it back.

**Test.** `TestAJoinThatFailedLeavesNoRights`.
