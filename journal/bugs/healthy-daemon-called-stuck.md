# `status PEER` called a healthy daemon stuck

**Found by** the `operator` tester, a model. Script: `operator-status-says-daemon-is-stuck`. Promise O7.

**How it showed.** Beside one `flows --duration 10s`, `status PEER` exited 3 with "stopped, stuck or starved". So did 3 to 6 of ten started together.

**Cause.** The plane could fill one table of flow counts, so samples took turns, and the client's timeout did not allow for the wait.

**Fix.** The plane fills every table that is being sampled. With none, a packet still costs one load. A longer timeout would only have moved the limit.

**Test.** `TestSamplesDoNotWaitForEachOther`, end to end.
