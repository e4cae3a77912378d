# The drill failed when a restart outlasted its load

**Found by** `TestDrillOnThreeMachines`, in 1 run of 25 with five copies on four cores of a busy machine.

**How it showed.** `bind: cannot assign requested address`. A restart of 1 s had taken 11, so the host's last pings began before it had its address.

**Cause.** The drill went by the clock alone. The time went to the kernel's one lock on all namespaces' devices, which each queue of a TUN device takes as it opens and closes.
Sampled at a load of 115, a killed daemon needed up to 5.5 s to go, most of it in `tun_chr_close`, and a start used under 0.1 s of CPU. b7a7fb0 waits in the same places. Nebula has one queue.

**Fix.** A host's last pings wait for its restart. If it is back too late for them, the drill fails and says so. No limit has changed.

**Test.** None of its own. With a wrapper that holds each restart for 11 s, the drill passed 3 times of 3.
