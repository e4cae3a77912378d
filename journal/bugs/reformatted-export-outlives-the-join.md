# An export with no comments kept its rules after a join

**Found by** a tester, a model. Script: `t-operator-reformatted-export-outlives-the-join`.

**How it showed.** After a YAML tool had rewritten the file, a port that the shared rules closed stayed open.

**Cause.** `join` knew an export only by its first comment.

**A failed attempt.** A bare marking key. Another tester merged an export into a host's one file, and `join` then deleted the host's own firewall and ignored its blocklist (`v-fleet-join-guts-a-merged-config`).
With the first comment kept, it had always done that.

**Fix.** Two marks say which values came from the export.

- `x-fleet-export` has a digest of the values, whatever their style or order. Only a file that still fits it is `join`'s to cut down.
- Each rule has `x-from-export`, which Nebula and 0.2.0 ignore. A host with a policy passes over those rules in any file, also in an export that is pushed after the join.

**Limit.** The lighthouses and credentials of a merged file count as the host's own. An export from 0.2.0 is known only by its comment.

**Tests.** `TestJoinKnowsAnExportThatHasLostItsComments`, `TestAnExportIsKnownInAnyStyle` and `TestAMemberTakesNoRuleFromAnExportAndKeepsItsOwnSettings`.
