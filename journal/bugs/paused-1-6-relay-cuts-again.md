# After a pause of a Nebula 1.6.1 relay, its pairs were cut off again

**Found by** a tester, a model (`t-record-paused-161-relay-cuts-again`). Promises N1, B4. 0.2.0 has it too.

**How it showed.** The relay was stopped for 6 to 8 s. Its backlog arrived, and every relayed peer was then silent for another 3.8 to 7.2 s, in 9 runs of 9.

**Cause.** The relay answers our call as it wakes, drops the old hop, and leaves the first request on the new one unanswered. The repeat waits for two of any hop's round trips.
The old hop's had just been timed at 4.65 s, by a test that waited out the pause, so the repeat was set for 9.55 s.

**Fix.** That wait is 2 s at most. A limit of 1 s was not taken: by reading, over two satellite hops the repeat would shut the way as the first grant opened it.

**A second bug behind it.** The way to a Laneway still stayed shut for 2.9 to 7.4 s, in 4 runs of 5. Both ends had new hops, so their requests [crossed](calls-cross-at-a-1-6-relay.md), and the relay dropped the entries.
Each end took the relay's request for the grant. Now, if the test through such an entry has no reply, the end with the lower address asks again.

The second silence is now 2 s or less, in 10 runs of 10. That is a Nebula's longest too. Eight of those lost nothing, and two lost about 75 datagrams, which was not traced.

**Tests.** The transcripts `migrating_after_a_pause` and `migrating_crossed`, in `internal/mesh/relay`.
