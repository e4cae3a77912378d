# Data that overtook its handshake reply was swept away, and miscounted

**Found by** reading. Promise N4.

**How it showed.** A Nebula responder's first data can be read before its message 2, and is kept until the tunnel is made. A sweep every 2 s threw all of it away, however young.
Each such datagram was counted as `unknown_index` when it came, even if it was then delivered.

**Cause.** The sweep had no notion of age, and the count was made before the outcome was known.

**Fix.** A datagram outlives one sweep. It is counted when it is swept, or pushed out.

**Cost.** At most 512 datagrams stay for 4 s rather than 2.

**Test.** `TestEarlyDataOutlivesASweepAndIsCountedOnlyIfDropped`, in `internal/plane`.

## A hub that was seconds behind still swept it

The `ops3` tester, a model, renewed a hub that shared three cores with 240 peers (`ops3-hubs-renewal-loses-nebulas-data`). Its Nebulas lost up to 4 s of what they sent it, as their replies waited to be read.

**Fix.** A datagram's age counts only from the end of its handshake. The 32 MiB bound stays. The test required a drop while the handshake lived: it now requires that drop after its end, and none before.
With a real 1.11.1's replies held up for 4.3 s, 0.7 s of data was lost before, and none after.

That data still stalled for as long as the reply waited, which [is mended too](hubs-renewal-stalls-nebulas.md). A handshake that times out [loses its data](failed-renewal-waits.md).
