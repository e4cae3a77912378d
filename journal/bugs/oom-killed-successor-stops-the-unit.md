# systemd stopped the old daemon when its successor ran out of memory

**Found by** the `ops2` tester, a model, by reading. Promise O16.

**How it showed.** `leads-oom-killed-successor` boots Debian's kernel and systemd 252 under qemu, and runs the unit with `MemoryMax`. The binary is replaced by a program that uses up the memory.
`laneway upgrade` said that the old daemon carried on, but systemd then stopped the unit and started it again.

**Cause.** The default, `OOMPolicy=stop`, ends a unit when the kernel kills any of its processes.

**Fix.** The unit has `OOMPolicy=continue`. In the same guest the old daemon kept running. When it was itself killed for memory, it was restarted as before.

**Test.** `TestUnitOutlivesASuccessorThatRunsOutOfMemory`, in `packaging`, checks only the setting. CI does not run the guest with systemd.
