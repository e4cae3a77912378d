# An export with no comments kept its rules after a join

**Found by** a tester, a model. Script: `t-operator-reformatted-export-outlives-the-join`.

**How it showed.** After a YAML tool had rewritten the file, a port that the shared rules closed stayed open.

**Cause.** `join` knew an export only by its first comment.

**Fix.** An export also has the key `x-fleet-export`.

**Test.** `TestJoinKnowsAnExportThatHasLostItsComments`.
