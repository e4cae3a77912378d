# Data that overtook its handshake reply was swept away, and miscounted

**Found by** reading. Promise N4.

**How it showed.** A Nebula responder's first data can be read before its message 2, and is kept until the tunnel is made. A sweep every 2 s threw all of it away, however young.
Each such datagram was counted as `unknown_index` when it came, even if it was then delivered.

**Cause.** The sweep had no notion of age, and the count was made before the outcome was known.

**Fix.** A datagram outlives one sweep. It is counted when it is swept, or pushed out.

**Cost.** At most 512 datagrams stay for 4 s rather than 2.

**Test.** `TestEarlyDataOutlivesASweepAndIsCountedOnlyIfDropped`, in `internal/plane`.
