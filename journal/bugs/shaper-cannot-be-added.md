# A start script could not add a shaper to the device

This fix [reordered flows, and was replaced](device-qdisc-sorts-by-dscp.md).

**Found by** a tester that is a model: `field-shaper-cannot-be-added`.

**How it showed.** `tc qdisc add dev DEVICE root handle 1: htb` works under Nebula. Under Laneway it failed, and the transfer was not limited.

**Cause.** The daemon put `noqueue` in place of the default qdisc, to spare a lock. The kernel gives a handle to every qdisc that it is asked for, and an `add` that names a handle may replace only one that has none.

**Fix.** The daemon leaves the qdisc alone, and the code that set and restored it is gone. The script's transfer now runs at 48.2 Mbit/s under its limit of 50.
No way is known to get a `noqueue` with no handle: the driver does not ask for one, and `net.core.default_qdisc` is for the whole machine.

**Cost.** The gain of `noqueue` was on no record, so it was measured, on three cores of a busy machine, with the two builds in turn. The default there is `mq` over `pfifo_fast`.

| | `noqueue` | The default |
|---|---|---|
| A send into a bare TUN device, median CPU time of 200 batches | 3.45 µs | 3.52 µs |
| One TCP stream, Gbit/s, 10 runs | 8.7 (7.4–10.9) | 8.3 (7.3–10.6) |
| Eight streams | 11.6 (9.1–13.4) | 10.9 (8.9–13.2) |

The medians are 5% lower, but the default won 4 pairs of 10 with one stream and 4 with eight, and 70 ns is about 0.1% of what a super-packet costs. So that is probably noise, but it was not shown to be.
`fq_codel`, the default of most distributions, takes a lock on each ring. This kernel lacks it, so it was not measured.

On 32 otherwise idle EPYC vCPUs, five runs in turn with only this commit reverted showed no cost. One unshaped transfer had 8.2 Gbit/s (7.8 to 9.7) with `noqueue`, and 8.3 (7.8 to 8.8) without.
Eight had 36.0 (29.0 to 36.5) and 36.9 (34.1 to 38.1).

The default also takes 24 MB of the kernel's memory, and [slows the start of many daemons on one machine](../checks/drill-of-900.md#why-daemons-started-slowly).

**What is left.** A device that da8302b made keeps its `noqueue` through an upgrade.

**Test.** `TestAStartScriptCanAddAShaper`.
