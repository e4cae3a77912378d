# Relayed packets could pass those that another thread had taken up

**Found by** a developer, a model, by reading. Promises C4, B7.

**How it showed.** Only in a unit test, where five packets were dropped as `late`. On real daemons, a path that reorders loses a few as the hold is learnt, and no difference could be seen.

**Cause.** A hop waits at a gap after a change of path, or on one that reorders. The thread that fills the gap, or the timer's, takes up the held frames, and commits what they hold after it has released the hop's lock.
The thread that reads the next frames could commit first.

**Fix.** Under the hop's lock, a thread takes a ticket for each entry whose frames it opens, and awaits its turn before it commits.

**Not chosen.** A second lock, taken before the first is released. A frame may hold a datagram of its own hop, so a relay could cause a deadlock.

**Cost.** Two uncontended locks for each entry in a batch, at the ends of a relayed pair.

**Another cause.** The reading began when `packets-relay-to-nebulas-late` once counted 1 `late` frame in 519 MiB, on a busy machine. That was at the relay, which forwards under the hop's lock, so this was not it.
A build that logs each such frame had none in 61 runs. Plain UDP on the same network kept its order, in 200,000 datagrams. But [that network reorders beside other scripts](veth-reorders-beside-rps.md).

**Test.** `TestFramesDoNotOvertakeThoseThatAnotherThreadHasReleased`, in `internal/plane`.
