# Open: a flow that has moved waits for a receiver that is behind

**Found by** a model's [audit of the tests](../test-audit.md) (K19). It has been shown only in the order guard's own test.

**Cause.** A flow that has moved waits for its last packets on the old path. They may have arrived and be unread, so the wait lasts until the host has read all that came in time, for up to 5 s.
The guard knows only the oldest unread arrival of all sockets. So a socket that is 4 s behind holds up a flow whose packets died with their path.

**Why it is open.** Nothing tells what a socket holds until it is read. A shorter limit drops good packets as late on a host that is behind, which `TestWaitOutlastsTheHostsOwnBacklog` forbids.
Waiting only for the old leg's socket would make it rarer, and was not built.

**Test.** `TestMovedFlowResumesInTimeAtAHostThatIsBehind`, an expected failure.
