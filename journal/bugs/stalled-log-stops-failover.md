# A log reader that stalled stopped failover, `status` and SIGTERM

**Found by** a tester, which is a model: `operator-blocked-log-stops-failover`.

**How it showed.** With the log's pipe full, one "Tunnel is up" froze the control goroutine. Six dead paths then stalled flows to the end of the run, and SIGTERM did nothing.
The daemon also died of SIGPIPE when the reader exited, as Nebula does.

**Cause.** Lines were written on the caller's goroutine.

**Fix.** They go through a queue of 1 MiB. What does not fit is dropped, and the next line says how many. The daemon gives the queue a second when it exits, after a handover too. SIGPIPE is ignored.

A plain queue would lose the last lines before a crash, and let a command return before its line is in the log. So a caller waits for its line, for up to 50 ms, unless others wait already.

**Cost.** One wait of 50 ms each time that the reader stalls.

**Tests.** `TestDaemonOutlivesItsLogsReader` in `e2e`, and `TestAStalledReaderHoldsNobodyUp`.
