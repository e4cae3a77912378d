# Telling the receiver that a queue stands

**Problem.** With windows, `main` carried [0.89 times](checks/first-windows-timed.md) da8302b's Gbit for each CPU-second. [Earlier profiles](clean-lan.md) found no one large cost.

**The cause: windows had switched coalescing off.** A receiver reads a socket only at each tick of 0.8 ms if [its arrivals are even](two-cores.md#knowing-that-a-queue-stands), as behind a standing queue.
A window moves most of that queue to the sender, whose pace leaves gaps. Each extra read costs a write, a wake-up of the application, and an acknowledgement through both daemons.

Three runs of 3 s in turn, on 8 cores of a busy Zen 5:

| `main`, Gbit for each CPU-second | First sitting | Second |
|---|---|---|
| da8302b | 4.09 (3.76–4.20) | 4.10 (3.86–4.30) |
| 74acca17 | 3.57 (3.36–3.93) | 3.56 (3.55–3.92) |
| It never coalesces | 3.65 (3.61–3.68) | |
| It always does | 3.90 (3.65–3.95) | 3.90 (3.84–4.04) |
| **It does if the last chunk says Queued** | | 3.93 (3.89–3.96) |

The sender sets that bit when the bytes have waited 1 ms for the window, or the path has a queue as long. A transfer that TCP's own window limits has neither, so it is not slowed, as it would be by always coalescing.
Evenness is still judged, for plain flows and for da8302b's.

## A second cause: spinning

A profile then had 4% of both daemons' samples in spins, mostly for a leg's turn to send. At the receiver those were for acknowledgements, and at the sender for a stream's bursts, which up to three threads send.
Only a batch of over 230 KiB now spins. Any other is left to the thread whose turn it is.

## The result

On a 32-vCPU Zen 3 that ran nothing else, with builds as for a release. Subjects took turns within a sitting, on three fresh seeds of 2.5 to 4 s.

| | da8302b | Neither | The bit | Both | Both, over da8302b |
|---|---|---|---|---|---|
| `main`, Gbit for each CPU-second | 2.93, 3.51, 3.19 | 2.69, 3.08, 2.60 | 2.83, 3.23, 2.98 | | |
| Second sitting | 3.19, 2.97, 3.48 | | 3.00, 2.90, 3.06 | 3.09, 3.09, 3.42 | 0.97, 1.04, 0.98 |
| Third, with 22616d0f's shorter queue | 3.12, 3.52, 3.33 | | | 3.17, 3.22, 3.14 | 1.02, **0.91, 0.94** |
| `two-core`, Gbit/s | 13.2, 14.1, 14.2 | 12.7, 12.9, 13.4 | 12.3, 13.4, 14.6 | | |
| Second sitting | 13.0, 13.4, 15.2 | | | 11.4, 12.8, 14.1 | **0.88**, 0.96, 0.93 |
| Third | 13.0, 13.7, 14.2 | | | 13.1, 12.4, 13.4 | 1.01, 0.91, 0.94 |
| `single`, Gbit/s, second sitting | | | 12.1, 11.9, 11.6 | 11.2, 11.5, 11.0 | |

- **`main` meets 0.95 by the medians, narrowly:** 0.97 and 0.95. Two runs of six do not. Its rate was 18.2 to 18.5 Gbit/s in all.
- **`two-core` is still 4 to 5% slower by the medians.** With `lanes.windows: false` the third sitting had 13.9, 13.6 and 13.3, so streams are the cause.
  In profiles on the Zen 5, the sender's copy out of the device took 1.5 times as long for each byte, and its cipher 1.3. Both use buffers that are kept for repair, which are probably out of the cache.
- **`single` may pay 5% for the spin's limit.** In the third sitting it had 12.2, 12.1 and 11.2, and with a limit of 8 KiB 11.9, 13.3 and 11.6. That limit gave `main` 2.92, 3.20 and 3.24.

In the first sitting, sixteen flows of acknowledgements to a lane gave `main` 2.80, 2.95 and 2.98. A tick of 1.5 ms with writes of 500 KiB gave 2.94, 3.16 and 3.05, which is too little for its delay. [The variants](../experiments/cpu) are kept.
