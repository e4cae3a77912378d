# Open: a flow that has moved waits for a receiver that is behind

> **Open: flows take over 3 s to resume.** A flow that has moved waits for its receiver's backlog.

**Found by** a model's [audit of the tests](../checks/test-audit.md) (K19). It has been shown only in the order guard's own test.

**Cause.** A flow that has moved waits for its last packets on the old path. They may have arrived and be unread, so the wait lasts until the host has read all that came in time, for up to 5 s.
The guard knows only the oldest unread arrival of all sockets. So a socket that is 4 s behind holds up a flow whose packets died with their path.

**Why it is open.** Nothing tells what a socket holds until it is read. A shorter limit drops good packets as late on a host that is behind, which `TestWaitOutlastsTheHostsOwnBacklog` forbids.
In both tests the guard sees the same for 3 s: one held run, and a socket that is behind. One needs it to wait, and the other to give up, so no rule passes both. It waits, since that loses nothing.

**Failed attempt.** With the limit at 2.5 s the flow resumes in time, but that test then loses a packet which had arrived in time. It was undone.

**Waiting only for the old leg's socket** was worked through, and would lose packets. The receiver knows the leg of the last packet that it *delivered*. A new flow has none, and one that has moved twice waits
for a leg of which nothing has been read. A stamp does not name the leg before it, and generations are drawn for the whole host, so a gap shows nothing. What is safe is to wait for the sockets of all the peer's lanes,
and those are spread over the sockets on purpose. For a peer with no lanes that would be one socket and the pool's, which would help. It was not built.

**Test.** `TestMovedFlowResumesInTimeAtAHostThatIsBehind`, an expected failure.
