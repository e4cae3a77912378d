# Open: an overloaded hub's sound paths can pass for dead or narrow

**Found by** a model, which ran `TestOverloadedServerIsNoFault` on 30 seeds. Seed 29 failed.

**How it shows.** All of a hub's datagrams wait in one full queue. Its 60 peers counted two failovers or handshakes in 8 s, where one is allowed.
The log has a path that is called dead, several moves for lost long packets, and tunnels that narrow to 600 bytes.

**Cause,** by reading: the queue can drop a whole run of probes while it passes others. No fix was tried.

**Test.** `TestOverloadedServerIsNeverAFault` is an expected failure. A change to path control redraws its seed.
