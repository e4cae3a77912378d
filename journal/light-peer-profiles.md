# What a light peer costs a hub

**Problem.** A hub on two cores with 10,000 peers [missed most of its targets](one-hub-for-ten-thousand.md). It was profiled again, and four changes were made. They were [timed later](light-peers.md#what-each-gains), and every miss stands.

| Target | Goal | Last measured | Verdict and cause |
|---|---|---|---|
| Control delay in `top`, a scrape or a route change | 0.1 s | 0.04 s | Met, at cd47be7 |
| Peers silent for over 3 s after a path dies | 0 | 0 | Met on two cores, with no margin |
| All up | 4 s | 7.2 to 9.0 s | Missed: key exchange, sends and garbage |
| Pinged | 35% | 68 to 77% | Missed: half is system calls, and the rest is spread thin |
| Idle | 2% | 5.8% | Missed: 2,000 punches a second |
| Memory | 200 MB | 322 to 334 MB | Missed: 175 to 200 MB are live |
| An upgrade's pause | 0.25 s | 0.39 s | Missed: about 51 µs of work for each peer |
| 300 callers of a slow Nebula hub, times Nebulas' wait | 1.2 | 1.35 to 1.7 | Missed, and not examined again |
| An hour of churn | Level | 0.02 MB a minute | Nearly level with 500 peers. Not run with 10,000 |

## A path dies

Three runs each, with 10,000 peers.

| | Hub on 8 cores | On 2 cores |
|---|---|---|
| Peers silent over 3 s, da8302b | 1,148, 1,363, 1,208 | 2,733, 1,208, 1,653 |
| The same at 056a777, as are the rows below | **2**, 0, 0 | 0, 0, 0 |
| Longest silence, s | **3.38** (seed 820966056), 3.02, 2.99 | 2.89 to 2.94 |
| All up, s | 8.6, 5.7, 6.1 | 9.0, 7.7, 7.2 |
| Pinged, % of a core | 99 to 128 | 68 to 77 |
| MB | 351 to 363 | 322 to 334 |

The crowd allows 0.1 s for jitter, so it did not count the 3.02.

## Profiles

These are single runs of d54ce73 on a busy VM. The peers had only two cores, and **ran up to 8 s late in the arrival**, so the shares count for more than the times.

**Arrival.** Of the first 5 s, 37% went on answering handshakes (X25519 24%, the signature 7%), 14% on sends, 12% on the collector and 5% on route look-ups. Telling callers to wait took 7%, its sends included.
It allocated 760 MB, of which 206 were expanded AES keys. The goal allows 800 µs of CPU for each peer, and the cryptography needs about 260.

**Pinged.** The goal allows 35 µs for a ping, which needs a read and a write at both the socket and the device. It took about 80 µs, and system calls had 52% of that.
11% was the interrupt by which the lab moves a datagram to its router's cores, so that much is the lab's own. The control goroutine had 14%, a quarter of it in the timers' heap.
Plain look-ups such as `Lane.receiverOf` took 2 µs, which suggests cache misses.

**Idle.** Liveness checks had 76%, and their punches 60%, of only 25 samples.

**Memory.** For each peer: the driver 2.6 kB, expanded keys 2.4, receivers 2.0, senders 1.0, the tunnel 0.9 and the plane's peer 0.9, and then dozens of smaller parts. The collector adds up to half, and the binary 27 MB.

**Upgrade.** On two cores 51 µs a peer is 0.255 s, however well the stages overlap. The successor's control plane also waited 0.74 s, probably as `Resume` takes all tunnels in one turn.

**Churn.** `lanelab crowd --peers 500 --events churn --churn-for 62m`, seed 292590460, passed its checks, with 64.9 MB halfway and 65.5 MB and 605 tunnels at the end.
The largest growth in the live heap was 1 MB of remembered routes, which are bounded. A reused address still took 1.00 s.

## Changes

| Change | Reason | Alone |
|---|---|---|
| CIRCL's X25519, and Noise's ciphers expanded only on use | 24% of an arrival | An answer allocates 13.2 kB, down from 17.4. It took 209 µs in one run, and 258 in an earlier series. The two were not timed in turns |
| A 4-ary heap that holds the timers' deadlines | 3.5% when pinged | Not timed |
| A calm host trims its heap whenever garbage reaches a twelfth of it, or 12 MB if that is more | There was one trim for each burst, and the process grew again | Neither memory nor the collections' CPU was measured |
| An upgrade saves peers as it sends them | The successor waited 12 µs a peer | Not timed |

## What failed, and what is next

- **Huge pages for the heap.** TLB misses were the guess for the slow look-ups. `MADV_COLLAPSE` on a hub with 8,000 peers put 274 MB on huge pages. CPU went from 57–61% to 53–59%, and memory from 265 to 315 MB. Not adopted.
- **Not tried:** checking idle tunnels at most 500 times a second, up to 20 s apart. It would quarter the punches, but one lost punch could then outlast a NAT's 30 s.
- **Not tried:** a light peer with no driver or path state, which 200 MB needs.
