# Short connections pushed a resting one's stream out of the receiver

**Found by** the `heavy` tester, a model. Script: `heavy-short-connections-evict-streams`. A regression from da8302b.

**How it showed.** Beside 2,000 short downloads a second, a connection that had rested for 2.8 s had its next packets dropped as `late`: 410 in 20 s. `status` showed nothing.

**Cause.** A receiver kept 8,192 streams for each peer, and forgot the longest silent for each new one. Its sender counts a stream as live for 3 s.

**Fix.** That bound is deleted. Each stream was already charged to its peer's share of `repair_bytes`, and now stays so until it is forgotten, even if it is refused. One peer has room for about 350,000.
Beyond that a new stream's chunks go unacknowledged and the table is reported as full. None gives way. The script drops nothing.
A stream is also remembered for 8 s in place of 6, which did not cover a rest of 3 s followed by 4 s in a socket.

**Not taken.** To evict first those that have delivered a FIN. Their last Ack may be lost, and the floor that an eviction raises also refuses older streams that have yet to begin.

**Cost.** About 6 MB for each 1,000 streams that begin in a second.

**Other tables,** by reading. `inbound_flows` and `outbound_flows` take the longest silent of a sample, and report it. `conntrack` [had a like fault](half-closed-download-hangs.md).

**Test.** `TestAFullReceiverKeepsItsStreamsAndHasRoomOnceTheyAreSilent`, in `internal/repair`.
