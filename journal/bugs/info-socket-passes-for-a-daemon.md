# The identity socket passed for a second daemon

**Found by** the `clients` tester, a model: `clients-info-socket-passes-for-a-daemon`.

**How it showed.** With `local_api.info.socket` in `/run/laneway`, commands failed with "2 daemons are running".

**Cause.** Sockets were told apart by their usual paths alone.

**Fix** (`api/find.go`). Where several are live, each is asked for a status, and those that answer as something else are passed over. A silent one still counts, as it may be a frozen daemon's.

**Not chosen.** Counting each process once. A socket names the process that first listened on it, which after an upgrade differs between the two.

**Cost.** Beside a frozen daemon, a command without `--socket` waits 1 s. A frozen daemon's own sockets still count as several.

**Test.** `TestTheseSocketsDoNotPassForDaemons`.
