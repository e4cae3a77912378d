# A reload or a SIGTERM was lost to an upgrade, and failed upgrades kept memory

**Found by** a tester, which is a model, with no script.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `reload` that overlapped an upgrade exited 1 with "context canceled", 20 times in 20 | The old process had accepted the request, and stopped its parts with the request still waiting | It answers with a redirect to the same socket, which never stops listening. Older clients follow that too | `TestRequestsOutlastAnUpgrade` |
| A SIGTERM at the last step was lost, and the successor ran on | The old process looked for signals once, and could live for a second after that | Passing them on is the last thing that it does | `TestSignalToAProcessThatHasHandedOverReachesItsSuccessor` |
| Each upgrade that failed after the pause kept 1.4 MB | The control socket kept every HTTP server, and so every set of parts | An earlier server is drained and dropped when the next starts | `TestSocketLetsGoOfEarlierHandlers` |

**A wrong first try.** Every request that failed during a handover was redirected. The answer to a failed upgrade is such a failure, so the client asked for
the upgrade again, ten times. An end-to-end test of another fix showed it. Only requests that were cut short are redirected.

**What is left.** A signal that comes while the kernel tears the old process down is lost, as it is to any process that exits. By then systemd has the new process ID.
