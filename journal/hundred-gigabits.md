# Toward 100 Gbit/s

**Problem.** On 8 × 12.5 Gbit/s da8302b was slower than no tunnel, with a third of the cores idle. **The target was missed.** With windows, throughput is now 1.0 to 1.2 times da8302b's.
The data path gained about a quarter for each CPU-second on 4 cores, and streams, which became the default meanwhile, took a part of that back.

All figures are of release builds, with both hosts and the router in one 32-vCPU VM. *Zen 3* is a VM that ran nothing else. *Zen 5* was shared, and its host was often busy: da8302b had 71 Gbit/s there in one
sitting and 62 in another. No Xeon and no real NIC was had. "Per CPU" is Gbit for each CPU-second of both daemons, or of the relay. Cells are medians of three runs in turn.

## The result

| Gbit/s (range); per CPU | da8302b | b134de0 | Ratios | Target |
|---|---|---|---|---|
| Zen 3, `fabric100` | 41.9 (38.1–42.6); 2.58 | 44.8 (37.9–45.2); 2.48 | **1.07**; 0.96 | 1.3 in rate |
| `unshaped8` | 42.9 (41.0–44.3); 2.87 | 42.3 (38.3–44.7); 3.11 | 0.99; **1.08** | 1.3 per CPU |
| `unshaped32` | 41.9 (39.0–43.1); 2.56 | 45.5 (41.3–47.7); 2.54 | 1.09; **0.99** | 1.3 per CPU |
| `flows1000` | 32.8 (26.0–34.2); 1.63 | 36.5 (32.9–38.0); 1.89 | 1.11; **1.16** | 1.5 |
| `relay` | 5.6 (5.0–5.9); 4.43 | 25.0 (22.9–29.1); 4.18 | 4.5; **0.94** | 1.5 per CPU |
| `single` | 9.5 (8.3–10.6); 3.33 | 11.5 (10.7–11.7); 3.50 | 1.21; 1.05 | |
| `two-core` | 13.1 (12.1–14.2); 3.63 | 12.9 (12.6–13.2); 3.37 | 0.98; **0.93** | |
| `busy-cores` | 11.6 (9.3–12.3); 3.83 | 11.3 (11.1–12.2); 4.47 | 0.97; 1.17 | |
| `quota` | 6.9 (5.8–7.0); 3.49 | 6.4 (6.0–6.8); 3.35 | **0.93**; 0.96 | |
| Zen 5, a little later, `fabric100` | 61.6 (40.2–63.3); 4.31 | 61.0 (45.6–66.6); 4.43 | 0.99; 1.03 | 90% of capacity; it is **67%** |
| The same without windows | | 68.7 (64.8–71.5); 4.85 | 1.12; 1.13 | |
| `unshaped8` | 58.6 (54.8–59.6); 4.55 | 71.0 (61.1–73.1); 5.34 | 1.21; **1.17** | |
| `unshaped32` | 59.8 (57.5–63.4); 3.94 | 71.9 (65.5–72.5); 4.41 | 1.20; **1.12** | |
| The same without windows, in the quieter sitting | 72.3 (71.6–74.0); 4.46 | 91.9 (90.6–92.2); 5.09 | 1.27; 1.14 | |

`relay` owes its rate to [its lanes](relay-lanes.md). `single` had been [suspected of a regression](checks/windows-timed.md). At 48e3a53 it had 23.7 (18.5–25.1) against 20.9 (18.3–23.4) on the Zen 5, over 4 seeds, so none was found.

## Measuring on a noisy host

Runs in turn differed by 10% or more, which hides most single changes. So two builds were also run **at the same time on the same 4 cores**, and their samples divided by their own bytes. Such a ratio repeats within about 3%.
It is what "side by side" means below. Those cores never idle, so it leaves out the cost of waking them, and overstates what a wide host gains.

## Each change by itself

| Change | Per CPU, `unshaped8` | How measured |
|---|---|---|
| A series of slices or chunks passes the receiver as one (`plane/series.go`) | 1.04, 1.03, 1.08 | Side by side, no windows |
| A flow's packets are cut anew to fill GSO batches (`plane/merge.go`), and sealed in one call | 1.22, 1.20, 1.16 | The same |
| One turn at the peer's stream lock for each batch (`plane/stream_input.go`) | `fabric100` from 0.55 times da8302b's rate to 1.04 | In turn; the first on Zen 5, the second on Zen 3 |
| Super-packets keep their usual size | 1.07; on `main` 1.07; on paths of 500 Mbit/s **0.98, and 0.95 without windows** | Side by side, once each |
| A stream's buffers in huge pages (`pump/slabs.go`) | A read takes 16 ms for each Gbit, not 20, of 170 in all | Two such runs |
| A record that came in parts no longer ends a write | Not timed. Such writes were an eighth of all | |
| The cipher library for base tunnels and Nebula's frames | `relay` 1.27 before it had lanes, with the first two rows. `relay-stock` and `stock-peer` 1.0 | In turn |
| All, with windows, against da8302b | 1.14, 1.20, 1.16 | Side by side |

## How the bottleneck moved

1. **Eight receiving workers.** Each lane's socket held 10 MB, and its one worker was busy throughout. That, and no lock, left the cores idle.
2. **Half of all super-packets held two segments.** The size of each system call showed it, where no profile had. TCP ends a super-packet at each 64 KiB that `sendfile` gives it, and we had limited them to 62 kB, to fit one send.
   The remainder crossed as whole packets, so it took its own send and ended the receiver's long write. Writes averaged 34 kB, and each woke the application and drew an acknowledgement. They now average 170 kB.
3. **A convoy.** With streams the rate fell to 39 Gbit/s on 9 cores. Flows that shared a TUN queue got half the rate of others, whatever their lane, so the windows were not the limit. Threads slept for the peer's lock 30,000 times a second,
   and Go leaves a woken goroutine on the busy waker's P until another has napped and stolen it. It is now 2,000 naps a second.
4. **Now:** the receivers' sockets hold 1 to 4 MB again, and the rest is the kernel's.

## The roofline

Milliseconds of both daemons for each Gbit, side by side, without the softirqs that only interrupt them.

| | da8302b | Now | Could go |
|---|---|---|---|
| The cipher | 24 | 25 | |
| Reading the device | 13 | 14 | |
| Sending, and the softirq inside our calls | 40 | 35 | The copy and zeroing, about 7, with `MSG_ZEROCOPY` on a real NIC |
| Receiving | 15 | 13 | |
| Writing the device, with TCP's work and waking its reader | 33 | 19 | |
| Waiting and switching | 9 | 8 | |
| Our Go code and the runtime | 31 | 28 | About 9 are the streams'. No function has over 2 |
| **In all** | **165** | **141** | 1.3 times is 127. With no Go code at all it would be 113 |

So 1.3 times needs half of our remaining code to go, on cores that never sleep. On 32 cores softirqs take a third of all busy time, mostly in the interrupts by which the lab's RPS wakes a core at each hop of each GSO batch. Those batches are now full.
On the Zen 3 a bare pipe, with no firewall or order, had carried 40 to 48 Gbit/s, and 48 to 54 with no cipher either. The target there is 54.

## What did not pay

[The variants](../experiments/cpu) are kept.

| Tried | Result |
|---|---|
| Two workers for any socket with a backlog | Zen 3: the same rate for 11% more CPU a byte. Zen 5: 66 (65–68) against 61 (46–67), for 7% more. [A later trial](sharing-a-socket.md) gained 1.15 times |
| 16 lanes | `unshaped32` 1.13 and 1.24 in rate, `fabric100` 1.0 and 1.08, on a busy machine. `lanes.count` gives it |
| Reads of 260 KiB, 1 MiB, 2 MiB | 0.94, 1.0, 1.04 per CPU with 8 transfers, and 0.96 to 0.99 with 32 |
| Workers locked to threads | 0.98 |
| All the rest of memory in huge pages too | 1.01 |

**Wrong guesses.** The streams' fall was first put down to cold buffers. Those cost 4%. And the first guess of all was that data crosses caches. It does: a cache line's round trip between two vCPUs takes either 100 or 450 ns.
But which pairs are near changed from one second to the next, and the guest is shown one cache and one node. So **affinity by cache or NUMA node was not built**: nothing here could tell whether it works.

Also not built:

- **A lock for each leg.** A stream's bytes may be in flight on any leg, so it would need a lock for each stream as well.
- **Nebula's frames outside the hop's lock.** One socket's batches are committed one at a time anyway, and a Nebula at either end is far slower than that step.
- **Long writes for IPv6**, whose writes cost 44 ms for each Gbit against IPv4's 23. `ipv6` is thus the worst case left, at 0.92 to 0.98 times da8302b per CPU. They need a jumbo option on some kernels, and a wrong form is dropped silently.

## Many connections

TCP shortens a slow flow's super-packets: with 1,000 flows a read held 6 kB on 4 cores, and 15 kB on 32. `tcp_min_tso_segs=32` (`flows1000-tuned`) gave 1.25 to 1.6 times per CPU on the first, and 1.02 to 1.07 on the second.
So `doctor` advises it only below 12 KiB. On queues of 2 ms, at 8 × 100 Mbit/s and 10 ms:

| % of capacity, without and with it | Windows | No windows | No tunnel |
|---|---|---|---|
| 8 transfers | 90, 90 | 49, 55 | 56, 59 |
| 64 transfers | 96, **82** | 73, 73 | 99, 100 |

In the bold runs the lab's delay line was late with a third of its packets, and in one where it was not they had 96. Whether the setting made it late is not known.
