# An export took CAs from the authority's machine

**Found by** a tester, a model. Script: `v4-export-config-reads-authoritys-ca`.

**How it showed.** `export --config` got a copy with `pki.ca: /etc/nebula/ca.crt`. The Nebula then trusted a partner's CA that only the authority's machine had at that path.

**Cause.** A path from one machine was opened on another.

**Fix.** The file must be in the copy's directory, from which a relative path now starts. Any other is refused.

**Not chosen.** To print the CAs taken would be only a warning. To look for the same base name beside the copy would be a guess, in a directory that others may write to.

**Cost.** The operator copies one more file, and edits one line.

**Test.** `TestAnExportTakesNoCAFromTheAuthoritysMachine`.
