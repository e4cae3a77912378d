# One lost response shut the way through a Nebula relay

**Found by** a tester, a model (`t-record-lost-response-shuts-1-9-relay`). Promises N1, C7. 0.2.0 and Nebula have it too.

**How it showed.** A host restarted behind a 1.9.5 relay, and what it sent after its handshake was lost for 1.5 s. In about 4 runs of 10 its relayed peer was then out of reach for 14 to over 30 s.

**Cause.** At its check of the old hop, the relay asks once for the way on the new one. Our one response was lost. The relay then waits for that response, and neither forwards to us nor answers our own requests.
Since ad0e1e79 a request waits for [the closes](nebula-relay-panics.md), so no second handshake cleared the entry by chance.

**Fix.** Each request for such an entry follows a copy of that response, until the relay has answered or a frame has come through it. The script then passed 16 runs of 16.
This applies only to a request in a hop's first 20 s, as a needless response [can mislead 1.6.1](call-strands-nebula-behind-1-6-relay.md). An upgrade forgets the response.

**Test.** The transcript `response_lost`, in `internal/mesh/relay`.
