# An export with no comments kept its rules after a join

**Found by** a tester, a model. Script: `t-operator-reformatted-export-outlives-the-join`.

**How it showed.** After a YAML tool had rewritten the file, a port that the shared rules closed stayed open.

**Cause.** `join` knew an export only by its first comment.

**Open.** A marking key in the export was tried, and undone. Another tester merged an export into a host's one file, and `join` then deleted the host's own firewall and ignored its blocklist.
A mark would have to say which values came from the export.

**Test.** `TestJoinKnowsAnExportThatHasLostItsComments`.
