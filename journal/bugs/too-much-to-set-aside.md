# Open: data that cannot be set aside passes its own backlog

> **Open: packets are reordered or lost.** A host that is short of CPU loses packets once it is 128 MiB behind.

**Found by** a model, reading the [fix for a roaming Nebula](roaming-nebula-passes-its-backlog.md). It has been shown only in the plane's own test. Promises C5, B7.

**Cause.** Data that comes to another socket waits until the old one's backlog has been read, in up to 128 MiB for the host. The next datagram takes it all past that backlog, which is then dropped as `late` or `too_old`.
That takes a host which reads 128 MiB from one socket before it has emptied another.

**Fixed:** it happened in silence. It now counts as an overflow of `held_bytes`, so `status` and the log report it.

**Why it is open.** A sender can outlast any bound, and order must hold, so one of the two must be dropped. Giving up the backlog loses at most one socket's buffer, and nothing if that held other peers' data.
Dropping the new data would lose all that comes while *any* socket is behind. Leaving it in its socket only adds that buffer to the bound, and stops every other peer there.

**Test.** `TestMoreAtAPoolPortThanCanBeSetAsideWaitsForTheBacklog` requires order, the count, and no loss beyond the backlog. That loss is an expected failure.
