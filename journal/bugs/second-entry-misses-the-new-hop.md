# A caller's second relay entry did not follow the far host's new hop

**Found by** a model that was mending the relay. Promises N1, C4.

**How it showed.** Dual-stack Nebulas called both addresses of another through a Laneway relay. When that one renewed its certificate, some callers' flows stopped: for 4.3 s in one run, until the test ended.

**Cause.** The relay has an entry for each address that a caller has asked for, and both lead to the far host's one entry, which names only the last as its other half.
Forwarding was derived again for that one alone. The other went on leading to the old hop, and then nowhere.

**Fix.** When an entry is granted or removed, forwarding is derived for every entry that leads to its host from its far one (`forwardFacing`). An entry whose other half has gone takes
the one that it forwards to, since an upgrade hands over only that link.

**Cost.** None.

**Test.** `TestCallerOfTwoAddressesFollowsTheFarHostsNewHop`, in `e2e`.
