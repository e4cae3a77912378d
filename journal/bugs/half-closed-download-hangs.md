# A half-closed download hung once conntrack was full of ended connections

**Found by** the `heavy` tester, a model. Script: `heavy-half-closed-download-hangs`.

**How it showed.** A client shut its sending half after its request, under 2% loss. Of 22,220 downloads 21 never ended, as its daemon dropped the server's retransmissions as `in_no_rule`.

**Cause.** A connection counts as ended once a FIN has passed each way, though data ahead of the second may be missing. A new flow took the first ended entry that it met.
So the newest connections took each other's slots, while those that had ended minutes before stayed.

**Fix.** It takes the oldest of the 16 that it may choose from. None of 19,477 hung.

**Not taken.** To follow sequence numbers until the FIN is acknowledged. An entry fills its cache line already.

**Cost.** A new flow in a full table reads all 16 entries.

**Test.** `TestAConnectionThatHasJustEndedOutlastsThoseThatEndedLongAgo`, in `internal/firewall`, which forgot 170 of 500 before.
