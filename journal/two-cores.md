# Toward 20 Gbit/s on two cores at each end

This builds on [the two pools](workers.md), which gained 9% for each CPU-second over 70a696f and lost 14% on 8 unshaped transfers. Render hosts are bought to render, so the aim was the main job on two cores.

Our figures are from a quiet 32-vCPU Zen 3, beside 805f6e7 in turn, as medians of 2 to 6 seeds of 1.5 to 3 s. Cells are Gbit/s, and Gbit for each CPU-second of both daemons. One case drifts by 30% between sittings
and 10% within one, so compare only within a row, and distrust differences under 10%. Zen 3 has no AVX-512, so there 805f6e7 has Go's cipher. **No quiet Zen 5 was had, and there the cipher's part of the gain is absent.**

## The search that came first

At 805f6e7 on 12 busy cores of a Zen 5, the main job's CPU was: the lab's router, shaper and interrupts 21%; inner TCP, inside our writes, 11%; UDP's softirq 5%; copies and zeroing 16%; the rest of the four calls 16%; the cipher 13%;
our Go code and the runtime 13%; sleeping and waking 5%. Softirqs are charged to whichever thread they interrupt, hence the case `two-core`, and the count of every busy core: 3.6 with no tunnel, 7.5 at 805f6e7, 6.2 to 6.7 in a trial patch,
and 4.7 in the *pipe*, a bare tunnel with perfect placement and no firewall or replay window.

| | 805f6e7 | The trial | The pipe |
|---|---|---|---|
| Two-core hosts, CUBIC, Gbit/s | 12.8–16.7 | 17.7–18.7; once 15.2–16.3 | 18.9; 14 to 15 with Go's cipher |
| With BBR | 11.3–14.0 | 13.7–15.7 | 17.5–18.1 |
| `main`, per CPU | 2.76 | 3.51 | |
| `single`, Gbit/s | 11.9 | 14.9; no gain on a slower VM | 18–22 |
| `main-policer` | 10.4 | 13.3 | |
| `main-loss` | 3.96 | **3.53** | |
| `rpc-bulk`, p90 ms over idle | 0.98 | **1.24** | |

In the trial, two workers for one transfer gave 14.5 against 13.5, a spin for the turn 13.5, and both 15 to 18. Resting every bulk source, and calling a worker when one was 1.5 ms late, gave 1.44 times per CPU, but cost 8 unshaped transfers
26 to 38% and halved a lone BBR transfer. Its Go code for each datagram was 13%, against the pipe's 4%.

| What did not pay in the pipe | Per CPU |
|---|---|
| No cipher at all, which bounds every idea about it | 16% |
| Sealing 8 datagrams, or a super-packet, as one | 2 to 7%. At 1% loss the second takes BBR from 13.4 Gbit/s to 0.3 |
| io_uring, `IFF_NAPI`, huge pages, an `AF_PACKET` ring | 0 to 2% |
| Dropping three inner acknowledgements of four | None in Laneway |
| `MSG_ZEROCOPY` | −30% on veth, which copies anyway |
| Batches small enough to stay in cache; BoringSSL | −6 to −12%; −5% |
| A veth with 192 KiB super-packets in place of TUN | 2 to 21%, and it replaces the device |

## The result

| Case | 805f6e7 | Now | Ratio | Aim |
|---|---|---|---|---|
| `two-core`, CUBIC | 7.4, 2.13 | 10.6, 2.96 | 1.43; 1.28 in an earlier sitting (11.3 to 14.5) | 1.4 |
| With BBR | 6.3, 1.86 | 9.0, 2.49 | 1.43 | 1.4 |
| With iperf3; with curl | 9.2; 8.1 | 11.5; 10.6 | 1.25; 1.31 | |
| `main` | 18.4, 2.19 | 18.4, 3.25 | 1.48 per CPU; busy cores from 11.3 to 8.1 | 1.5 |
| With iperf3; with curl, 3 s | 18.0, 2.08; 18.0, 2.15 | 17.6, 2.87; 17.6, 3.30 | 1.38; 1.53 per CPU. In a sitting of 2 s runs, **15.0 against 17.5**; 15.9 against 17.4 | |
| `single`, CUBIC; BBR | 8.2; 7.0 | 9.2; 8.1 | **1.12; 1.16** | 1.5; 1.3 |
| `unshaped8` | 32.3, 2.41 | 32.6, 2.80 | **1.01** | 1.15 |
| `busy-cores` | 5.7 | 8.7 | 1.53 | 1.47 |
| `flows1000` | 17.4 | 24.4 | 1.40, on a noisy host | |
| `rpc-bulk`, p90 ms over idle | 1.25 | 0.75 | | No worse |
| `main-loss`; `quota`, a step earlier | 3.5; 4.5 | 3.8; 6.3 | | No worse |
| `window`; `main-policer`, two steps earlier | 10.9; 10.0 | 10.8; 12.4 | | |

## A second sitting, and the rival

At 409eaad, on a quiet Zen 3 again, over 5 seeds of 3 to 10 s, with one lab driving both release builds in turn. [Earlier figures](checks/earlier-figures.md#throughput) has every range.

| Case | 805f6e7 | Now | Ratio | Aim |
|---|---|---|---|---|
| `two-core`, CUBIC; BBR | 11.7; 10.5 | 14.8; 13.2 | **1.26; 1.26** | 1.4 |
| `two-core-split` | 11.1 | 14.6 | 1.32 | |
| `two-core-ipv6` | 11.2 | 13.6 | 1.21 | |
| `main` | 18.7, 2.25 | 18.6, 3.40 | 1.51 per CPU | 1.5 |
| `single`, CUBIC; BBR | 9.4; 7.3 | 10.4; 8.7 | **1.11; 1.19** | 1.5; 1.3 |
| `unshaped8` | 38.3 | 42.7 | **1.11** | 1.15 |
| `busy-cores` | 8.1 | 11.8 | 1.46 | 1.47 |
| `flows1000` | 27.2 | 37.0 | 1.36 | |
| `main-loss`; `rpc-bulk`, p90 ms over idle | 3.5; 1.33 | 4.0; 0.61 | | No worse |

- `two-core` has now gained 1.43, 1.28 and 1.26 times. The 1.43 came from the sitting in which both builds were slowest, so **1.4 is not met**. Splitting on the wire costs nothing, and IPv6, which has no long writes, 8%.
- `main` still fills its paths. In 3 more seeds it had 18.51 (18.49–18.55), which is 101% of capacity, beside 18.72 (18.02–18.86) at 5efdba6 and 14.3 with no tunnel. Per CPU that is 3.15 against 1.57.
- Of `main`'s 1.51, the code gives 1.20 and the cipher 1.26: a plain build, which has Go's cipher as 805f6e7 does here, has 2.69.
- Of 13 other cases, at da1dbfe, one was worse on all 4 seeds: `zipf` fills **89% of capacity against 95%**. `pauses` has 89 against 92. The cause of the first was [not the data path](shared-fabrics.md#short-transfers-on-short-paths), and is mended.

The rival, Nebula's pull request 1813 at 7043baeb, could only be run with the whole lab on 6 cores of a busy Zen 5, over 4 seeds. There 805f6e7 has the fast cipher too, and little of the gain is left.

| Case | Over the rival | Per CPU | Over 805f6e7 | Per CPU |
|---|---|---|---|---|
| `main` | 1.9 | 2.0 | 1.05 | **1.11** |
| `unshaped8` | 1.5 | 1.7 | **0.92** | **0.94** |
| `single` | 1.8 | 1.3 | 1.06 | 1.12 |
| `flows1000` | **1.15**, for an aim of 1.5 | 1.14 | 1.10 | 1.07 |

## Each change, taken out alone

| Without | `two-core`, CUBIC: 10.6 with all | BBR: 9.0 | Elsewhere, without and with |
|---|---|---|---|
| ipsec-mb 2.0's VAES code for AVX2 | 8.8 | 8.2 | 1,440 bytes take 719 ns in Go, 624 in plain AVX2, 340 with VAES |
| Writes of up to 256 KiB | 9.4 | 10.0 | `main-policer` 10.2, 12.4 |
| Super-packets that fit one send | 9.6 | 10.0 | In two earlier sittings BBR gained 2 and 8%, and CUBIC lost 7 and 11% |
| Sources as for 8 cores | 8.9 | 9.0 | |
| Rests behind a standing queue | 9.8 | 8.6 | `main` per CPU 2.90, 3.25. With iperf3 2.6, 2.9, but 18.2 against 17.6 Gbit/s |
| Long batches where none is shared | 10.3 | 8.8 | `flows1000` 29.6, 33.3, together with longer writes. Always long, `single` falls from 10.1 to 9.1 |
| Reads of 520 KiB, not 400 | 10.6 | | In an earlier sitting 11.9, 13.0; `unshaped8` 37.6, 41.2 |
| Spinning | | | `single` 8.6, 9.2, for 5% more CPU a byte; BBR 7.8, 8.1 |
| Two workers for one source | | | `single` per CPU 2.90, 3.11 |
| The last worker's wait in the kernel | | | `rpc-bulk` 2.02 ms, 0.75 |
| Twice the workers on crowded cores | | | `busy-cores` 7.5, 9.4 |

## Knowing that a queue stands

A receiver cannot see the path's queue, but it has the kernel's stamps. A queue that never empties delivers evenly whatever we do. A flow that its window limits sends only when we deliver, so our rests come back as gaps.

Evenness alone passed the lab's `window` case, and gave 14 to 16% on `main`. A model of the loop, now a test, showed it slowing some windows by 12%: a small window becomes *even* at one super-packet a tick, and one that only just fills
the path loses less than the tolerance. So no gap may be near a tick, and the rate must hold what it was before. The model's worst loss is now under 3%. Judging that rate period by period left a gain of only 4%, as stamps are noisy,
and so the loss is summed. Twice the tolerance gave 3% more per CPU and cost 2% of the rate.

## What failed

| Tried | Result |
|---|---|
| Calling a worker after 4 ms, not 1.5 | `main` 3.27 per CPU against 2.93, but 16.5 Gbit/s against 17.8 |
| A futex for each parked worker | Nothing, again |
| Locking workers to threads | `single` 0 to 25% more, `flows1000` 11% less |
| Polling 100 µs before parking | `unshaped8` 9% more, for 9% more CPU a byte |
| Sharing sources among any number of workers | No more speed, and 2.12 per CPU against 2.78 |
| Writes of 500 KiB | Within the noise |
| Two labs side by side, to save time | Slower runs, with no clearer result |

## What is left

One transfer waits for a CPU: its threads are runnable a quarter as long as they run, on kernels that [pack threads](workers.md#one-transfer), and pinning still gives a fifth. The next idea is to move a worker off a core that it finds shared.
On two cores, copies take a fifth, the cipher a sixth, and softirqs and waking others a quarter; our Go code for each datagram is about 6% of the receiver. Long writes are IPv4's alone, since IPv6 needs a jumbo option on these kernels, and neither
size applies on a host that forwards. A local UDP super-packet above the device's new limit should be cut up by the kernel; `udp-2mpps` showed no clear loss.
