# A faster cipher

[Two cores](two-cores.md) adds version 2.0, for processors without AVX-512.

With no wake-ups, Go's AES-GCM is over half of [the roofline](roofline.md). It does not use the 512-bit AES instructions. Intel's IPsec Multi-Buffer library 1.3 does.
Figures are from machine B, under other load, so they are noisy. Machine A has no AVX-512, and there the library is not used.

| Sealing, ns for each 1,440 bytes | Go | The library, with a call to C each time |
|---|---|---|
| One datagram | 474 | 265 |
| 8 sealed as one | 337 | 122 |
| 44 sealed as one | 368 to 508 | 93 |
| An empty message | 40 | 81 |

## End to end

| `cores2`, Gbit for each CPU-second | Go | A call for each datagram | A call for each batch (kept) |
|---|---|---|---|
| 3 seeds | 3.49 | 3.96 | 4.86 |
| 10 seeds, under heavier load | 2.39 | 2.80 | 3.04 |

| Gbit/s, and per CPU-second | Go | The library |
|---|---|---|
| `cores2` | 14.4, 3.95 | 20.6, 5.70 |
| `main` | 18.4, 2.53 | 18.4, 2.92 |
| `unshaped8` | 43.7, 2.88 | 49.5, 3.73 |
| `single` | 10.6, 2.35 | 11.8, 2.89 |
| `main-loss` | 3.2, 1.33 | 3.5, 1.42 |

It pays, under loss too, so releases link it. The batch was expected to save only the 40 ns of a call, about 2%, and saved 9% or more. A batch is the slices of one
super-packet when sealing, and one train when opening. The bytes on the wire are the same, and a test holds the two ciphers to that at every length up to 9,100.

Only lanes used it, until [every key got it for long batches](hundred-gigabits.md). Its key schedule is larger than Go's, and a call to C wakes the runtime's monitor, which would cost light traffic more than the cipher does.
It needs cgo, so it is behind the build tag `ipsecmb`.

## Sealing several datagrams as one

Not built. Its best case was measured instead: an MTU of 8,800 seals six datagrams' worth at once, and also spares the kernel. On A that gave 40.1 Gbit/s and 2.58 per CPU-second,
against 35.1 and 2.31. A real version would get less than those 12%. It must copy at each end, to put headers between the pieces and take them out, and must hold
unauthenticated pieces across reads. One lost datagram would also lose its whole group. With the library the gain would be larger, by the first table, so it is the next thing to try there.
