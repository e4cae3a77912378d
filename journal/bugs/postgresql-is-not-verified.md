# The authority did not verify its PostgreSQL, and misjudged three ways of running one

**Found by** testers, models: the first by reading, and the others from reports about other overlays.

| How it showed | Cause | Fix |
|---|---|---|
| A URL with no `sslmode` opened a server on another machine that had no TLS, or any certificate. Whoever poses as the database can have anything signed | libpq's default is `prefer` | `verify-full`, unless every host is loopback or a socket, or the URL says `disable` or `no-verify` |
| A ledger beside a PostgreSQL in a container counted as the second copy | `inet_server_addr()` is the container's | The address that was dialled counts too |
| The authority did not start through PgBouncer | Two timeouts were parameters of the session's start | Each writer sets them for its transaction, with `synchronous_commit`. That is one more round trip |
| In an EUC_JP database, a name outside ASCII gave "invalid byte sequence" | UTF-8 was sent as if it were the database's encoding | Bodies are JSON in ASCII |

**`require` verifies too.** It is what cloud consoles print, and it reads as safe, though libpq checks nothing under it. So it does not say plainly that the server may be anyone.
`verify-ca` stays only with a CA of the user's own, as any public certificate would pass it otherwise. `PGSSLMODE` cannot turn the check off: the directory remembers the URL, and not the environment.

**The obvious fix for the encoding was wrong.** With `client_encoding=UTF8`, a LATIN1 database refuses Japanese, which it took until now, and returns garbled what the last release stored there. Escapes need no conversion either way.

**Limit.** A container that is dialled at its own address, from its own machine, still seems to be elsewhere. Only a superuser could ask the server for its kernel's boot ID.

**Tests.** Those of `store/postgres_test.go`, on Debian's PostgreSQL and PgBouncer.
