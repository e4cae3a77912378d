# The daemon did not start with no place for its control socket

**Found by** a tester (a model): `manual-no-start-without-run`. Both releases have it too.

**How it showed.** In a root with no `/run` and no `/tmp`, or with both read-only, the daemon exited on a configuration that Nebula runs.

**Cause.** Any failure to open the socket was fatal, though nobody had asked for one.

**Fix.** With `control.socket` unset, the daemon warns and runs without. A named path must still work.

**Rejected.** Making a missing `/run` or `/tmp`. That does nothing for a read-only root, and their modes are not ours to choose.

**Test.** `TestDaemonRunsWithNoPlaceForItsSocket`.
