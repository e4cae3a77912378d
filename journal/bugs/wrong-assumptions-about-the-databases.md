# Wrong assumptions about PostgreSQL and SQLite

**Found by** a model, by reading. Those with a result were then reproduced on the real databases.

| Assumed | What happened | Now |
|---|---|---|
| Writers have READ COMMITTED | With another default, two writers failed with "could not serialize access" | It is asked for |
| A commit is on disk | `synchronous_commit = off` was obeyed | The session turns it on. `fsync = off` cannot be overruled |
| The first server that answers can write | A read-only one was taken | It is passed over |
| There is time for a second server | A silent first one used all 10 s | 3 s for each |
| A commit that fails has failed | The error did not say that it may have been made | It does |
| Opening waits for nobody | It took SQLite's write lock | It only reads, unless it must migrate |
| SQLite's writers take turns | Beside a crowd, a command waited 1 to 2 s three times, and then failed after 10 s | A process that has written for 1 s pauses for 120 ms |
| The idle timeout frees `head` from a cut-off writer | Not run | `tcp_user_timeout` too, which needs PostgreSQL 12 |
| A backup's disk never stalls for 5 s | Not run | The rows are read into memory first |

A lock file would make SQLite's queue fair at no cost in speed. It would also be one more file that root and the unit's user must share, and a suspended command could hold it for ever.

**Cost.** A crowd of joins on SQLite is idle for a ninth of the time.

**Test.** `TestPostgresAsOthersSetItUp`, `TestOpeningWaitsForNoWriter`, `TestACrowdOfWritersStarvesNoCommand`.
