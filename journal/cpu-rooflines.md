# What stands between the data path and its targets

**Problem.** Five targets for the processor [were missed](checks/first-windows-timed.md#the-processor), as was one striped transfer's. A model took each suspected cost away in turn, to see what it could give.

*Zen 3* is a 32-vCPU VM that ran nothing else, with builds as for a release. Each cell has three runs of 2.5 to 3 s on fresh seeds, and subjects in one row took turns.
*Zen 5* is 8 cores of a busy VM, with ipsec-mb 1.3. "Per CPU" is Gbit for each CPU-second. [The variants](../experiments/cpu) are kept.

## With no cipher at all

The last column has a copy in place of AES-GCM, and checks no tag.

| Zen 3 | Target | da8302b | Now | By the median | With no cipher |
|---|---|---|---|---|---|
| `fabric100`, Gbit/s | × 1.3 | 41.4, 42.5, 43.1 | 46.1, 48.0, 48.2 | **× 1.13** | 49.5, 52.5, 50.5: × 1.19 |
| `unshaped8`, per CPU | × 1.3 | 2.85, 3.00, 2.97 | 3.06, 3.27, 3.45 | **× 1.10** | 3.56, 3.87, 4.03: × 1.30 |
| `relay`, per CPU | × 1.5 | 4.08, 4.74, 4.58 | 5.03, 5.14, 5.34 | **× 1.12** | 5.93, 5.93, 6.06: × 1.29 |

Without streams (`lanes.windows: false`) but with the cipher, `unshaped8` had 3.78, 3.75 and 3.90 in a third sitting. That is 1.22 times da8302b, where the default had 1.04. So repair costs about what the cipher does.

## Where a Gbit's time goes

One profile of each on the Zen 5, in ms of the daemons, or of the relay, with da8302b's in brackets. Softirqs include the lab's router, as they are charged to the thread that they interrupt.
The build was the variant `_A20`. These cores are nearly full, so a target for the rate is taken as one for the cost.

| | Cipher | Copies and zeroing | The rest of the calls | Softirqs | Go | In all | The target allows |
|---|---|---|---|---|---|---|---|
| `fabric100` | 36 (35) | 38 (35) | 54 (77) | 44 (51) | 28 (32) | 200 (232) | 178 |
| `unshaped8` | 30 (34) | 29 (30) | 45 (68) | 34 (40) | 21 (28) | 160 (199) | 153 |
| `unshaped32` | 30 (28) | 33 (28) | 49 (73) | 39 (46) | 23 (26) | 175 (202) | 155 |
| `flows1000` | 39 (37) | 49 (41) | 199 (178) | 92 (83) | 102 (75) | 485 (415) | 277 |
| `relay` | 17 (69) | 17 (17) | 28 (35) | 30 (36) | 24 (33) | 116 (192) | 128 |

So there `unshaped8` needs a third of all Go code and the runtime to go, and `fabric100` and `unshaped32` four fifths or more. `flows1000` would miss with neither Go nor a cipher.
Its profiles vary: a second pair had 429 (549).

## `fabric100`: eight lanes, and then the machine

With `lanes.count: 16` it has 49.2, 53.2 and 54.3 Gbit/s, or 1.25 times, at the same cost for each byte. More workers on eight lanes gain only 3%, so the limit is a step that a lane takes in order: its softirq or its writes.
Then 23 to 25 vCPUs are busy, and they are not 25 cores:
`openssl speed -evp aes-256-gcm -bytes 16384` gives each process 3.6 GB/s alone, 3.0 among 8, 2.6 among 16 and 2.1 among 32. The lab's `starved s` means little here, as the mean flow has only half of its share of the paths.

## `relay`: the target compares one busy core with six

A relay now takes a GSO batch's frames as one series, and passes on a whole read's chunks in one call.

| Per CPU; Gbit/s | da8302b | Before | With series | And one call | Times da8302b |
|---|---|---|---|---|---|
| Zen 5 | 5.13; 7.2 | 7.22; 14.1 | 8.09; 15.0 | 8.60; 16.0 | 1.68 |
| Zen 3, first sitting | 4.57; 5.8 | | 4.69; 28.6 | 5.20; 31.7 | 1.14 |
| Zen 3, the lab held to 8 vCPUs | 5.20; 6.4 | | | 7.52; 14.5 | 1.45 |

da8302b relays a pair on one core, whatever the machine. Lanes spread it over six, at five times the rate, and the same code then gets 5.14 per CPU in place of 7.52.
On the whole machine with `lanes.count: 0` it has 5.35, at 7.8 Gbit/s. So the price is that of the machine's width, and not of our workers' number. Whether it is waking halted vCPUs or crossing caches was not told apart.

## `flows1000`: TCP's short packets

On the Zen 5 two thirds or more of the sender's 190,000 reads a second hold under 8 kB, and the kernel alone takes more than the target allows.
Probe trains, at about 12,000 datagrams a second, take 3% or more, and holding moved flows' packets 1 to 6%.

On the Zen 3 the receiver's eight sockets are a limit too. Sharing any whose datagrams have waited 5 ms helps here, but costs 32 transfers as much, so **it is not in the product**.

| Third sitting: Gbit/s; per CPU | da8302b | Now | Shared after 5 ms |
|---|---|---|---|
| `flows1000` | 31.6, 35.1, 39.1; 1.82 | 35.0, 38.3, 35.8; 1.95 | 38.3, 39.9, 38.3; 2.17 |
| Its retransmissions | 726,000 | 794,000 | 428,000 |
| `unshaped32` | 43.7, 43.8, 43.9; 2.68 | 47.8, 48.9, 49.0; 2.74 | 48.9, 49.8, 49.5; **2.49** |
| `fabric100` | | 45.5, 46.9, 48.9; 2.69 | 45.8, 48.4, 46.9; 2.62 |

`flows1000` had 1.12, 1.13 and 1.02 times da8302b's rate in the three sittings. Sharing every backlog among 32 workers, with fewer moves, gave 1.33 in the first.

## One striped transfer

`conns/1/main` is to reach 17 Gbit/s, or 85% of `single`. Its receiver had one worker most of the time. A backlog keeps a second polling, but a striped one is spread over eight sockets, and none showed it.
A chunk now says that its stream is striped, and a read of 200 KiB of such counts as a backlog. The two workers spin for the stream's lock.

| Zen 3, Gbit/s | First sitting | Second |
|---|---|---|
| `single` | 11.5, 12.0, 12.9 | 11.2, 11.5, 11.0 |
| Striped, before | 9.5, 10.4, 9.8 | 9.3, 10.1, 10.1 |
| With the spin | 9.6, 10.0, 10.5 | |
| **And the second worker** | 9.7, 9.6, 12.4 | 9.7, 12.6, 12.6 |
| Before, with `tcp_wmem` of 64 MiB and `tcp_rmem` of 128 | | 13.6, 13.7, 13.0 |
| Not striped, on one path of 20 Gbit/s | | 11.8, 12.3, 12.8 |

The two changes cost 10% more CPU for each byte, over those six runs. With large buffers a striped transfer passes `single` without them. So the limit is TCP's 4 MiB over the time that a byte spends in both hosts' workers.

Those trials took any read of 200 KiB for a backlog. **As built, a third sitting gave 11.7, 13.1 and 9.6 Gbit/s, which is 96, 108 and 86% of `single`.** One run of a variant that spins more had 7.6, which was not traced.

## What did not pay

| Tried | Zen 3 |
|---|---|
| Holding back a full batch's short last send, for the next batch | `single` 11.4 Gbit/s against 12.0, and striped 8.4 against 9.8. `unshaped8` 3.13 per CPU against 3.23 |
| That, with writes of 500 KiB and four flows of acknowledgements to a lane | `unshaped8` 3.08 per CPU |
| Sharing any backlog among 16 workers | `fabric100` 45.8 Gbit/s against 44.4, and 2.44 per CPU against 2.62 |
| Moving a flow only if its lane has 15% more load | `flows1000` 38.1 Gbit/s against 37.0, at the same cost |

**Wrong guess:** that the device's default qdisc costs something. None of its functions has 0.2% of the samples.
