# A blocklist with CR line ends was taken for empty

**Found by** the `ops3` tester, a model: `ops3-cr-blocklist-renews-revoked-host`. No release has it.

**How it showed.** Daemons read the whole list, but `cert renew --blocklist` saw no entry, and renewed the revoked host.

**Cause.** The reader of plain lists split at LF alone, so a file that began with a comment was all comment.

**Fix.** It splits at every line break that the YAML parser knows.

**Rejected.** Trying YAML when the plain list is empty would still drop the entries after a comment in a plain list.

**Test.** `TestParseBlocklist`, in `internal/config`.
