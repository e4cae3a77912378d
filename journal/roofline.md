# The roofline

What a byte must cost, with each step measured apart, and how near each case comes. Two 32-vCPU VMs were used. **A** is a quiet Zen 3 at a nominal
2.45 GHz, on Linux 6.18. **B** is a Zen 5 on Linux 7.3, shared with other work that kept its load average at 30 to 60.

```sh
go test ./internal/pump -run XX -bench 'KernelSteps|WakeUp'
go test -tags ipsecmb ./internal/gcm -run XX -bench Seal
```

## The steps

One super-packet of 61,600 bytes, on one core with warm caches. A call's own cost is that for 64 bytes, and its copy is the rest, page allocation included.
The send is over loopback, so it includes the far end's IP input. Opening is taken to cost what sealing does.

| On A | µs | Cycles a byte |
|---|---|---|
| Read from the device: call, copy | 1.2, 2.7 | 0.05, 0.11 |
| Seal, with Go's AES-GCM | 20.1 | 0.80 |
| Send: call, copy | 4.7, 3.1 | 0.19, 0.12 |
| Receive: call, copy | 1.9, 2.5 | 0.07, 0.10 |
| Open | 20.1 | 0.80 |
| Write to the device: call, copy | 2.7, 3.6 | 0.11, 0.14 |
| One acknowledgement back, through the same four calls | 10.6 | 0.42 |
| **In all, with no wake-up** | **73** | **2.9** |
| Each wake-up of a thread on an idle core, both sides | 19.8 | 0.79 |

So the roof on A is **6.8 Gbit for each CPU-second**, both ends together. A wake-up for each of the four hand-overs would halve it. On B the four calls
take 24 µs, the acknowledgement 15, a wake-up 24 to 31, and [the library's cipher](cipher.md) 11 at each end, for a roof of **8.0**.

One worker at each end could carry 13.6 Gbit/s on A. The serial step of one flow, a send or a write, would allow about 60.

## The cases

Gbit for each CPU-second, CUBIC, default buffers, medians of 2 or 3 seeds.

| Case | A, Go's cipher | Share | B, the library | Share | What takes the rest |
|---|---|---|---|---|---|
| `cores2` | 4.03 | 60% | 5.70 | 71% | Cold caches: each copy reads what another core wrote |
| `unshaped8` | 2.56 | 38% | 3.73 | 47% | That, and the two below |
| `split8` | 2.49 | 37% | | | |
| `single` | 2.39 | 35% | 2.89 | 36% | Wake-ups of helpers, as the window moves in bursts |
| `main` | 2.07 | 31% | 2.92 | 37% | Short batches, so more wake-ups of the application and interrupts for RPS |
| `flows1000` | 1.30 | 19% | 1.70 | 21% | Short super-packets, and TCP's own work inside our writes |

The same code is twice as efficient on two cores as on the main job. There its workers never sleep and every batch is full. With cores to spare, the profile of the
main job on B at 70a696f was 26% cipher, 8% copies, and 27% switching, waking, interrupts and softirqs. Much of that last part is waking *others*: the
application after each write, and the CPU that RPS chose after each send. Only larger batches for each flow reduce it, and those need a queue in the tunnel.

The cipher also takes 25 to 29 µs in place, against 20 alone. Our guess is that two vCPUs share a physical core; that was not checked.

For 64-byte datagrams the roof is the read: 1.2 µs each, against 0.13 for the cipher. The machine is full, mostly with the senders.

## How the bottleneck moved

1. Naps and our own wake-ups, at 70a696f. [The pools](workers.md) removed the naps at no cost in CPU.
2. The cipher. The library takes it from over half of the roof to a third.
3. Now: for one transfer, waiting for a CPU, [on these kernels](workers.md#one-transfer). For the main job, the size of a batch.
