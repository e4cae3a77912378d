# Figures of earlier builds

This was the manual's page on performance. It mixed six builds and several machines, and most of it predates the lanes' windows, so [one sitting](first-windows-timed.md) replaced it.
It is kept for the cases that were not measured again: farms, nights, drawn networks, BBR, IPv6 and plain builds.

## Method

```sh
sudo go run ./cmd/lanelab bench CASE... -b laneway -b multiport=PATH -b stock -b bare -b ideal --seeds 3
```

| Subject | Is |
|---|---|
| Laneway | Untuned. Under *Throughput* and *Other cases* it is the amd64 release build, which has a faster AES-GCM |
| Plain | The same from a plain `go build` |
| 0.1.0 | That release, built likewise. Its faster AES-GCM needs AVX-512 |
| Multiport | Nebula's unmerged pull request 1813, at 7043baeb, [tuned](../../docs/lab.md#bench). It is the fastest public alternative that we know |
| Nebula | 1.11.1, tuned |
| No tunnel | Plain TCP, hashed onto the paths |
| Ideal | Plain TCP, with each flow given the best path |

- One VM holds both hosts, the router and the clients, joined by veth pairs. Its speed drifts, so compare only within a row.
- Subjects take turns on the same fresh seeds, and every byte is checked. Cells are medians, with ranges. With two seeds, both are given.
- TCP is CUBIC unless stated, with the kernel's default buffers.
- *Capacity* is the paths' summed rate less the headers of full Nebula datagrams. Lanes leave out most inner headers, so full paths can show as 104%.
- Unless a commit is named, figures are of 0.1.0 or within a few fixes to failover of it, except under *One connection*.
- [Lane windows](../../docs/wan.md#lossy-paths) are on by default, but only *100 Gbit/s*, *One connection* and `main-loss` were measured with them. They fill lossy and long paths better, and take more CPU on full, clean ones.

## 100 Gbit/s

At commit b134de0, on a 32-vCPU Zen 3, over 3 seeds of 3.5 s. The machine is the limit, and its two hosts do not fill that fabric. On a busy Zen 5, `fabric100` carries 61 Gbit/s (46–67), and 69 (65–72) with `lanes.windows: false`.

| Gbit/s; Gbit for each CPU-second | Name | Laneway | da8302b |
|---|---|---|---|
| 16 transfers, 8 paths of 12.5 Gbit/s | `fabric100` | 44.8 (37.9–45.2); 2.48 | 41.9 (38.1–42.6); 2.58 |
| 8 transfers, unshaped | `unshaped8` | 42.3 (38.3–44.7); 3.11 | 42.9 (41.0–44.3); 2.87 |
| 1 transfer | `single` | 11.5 (10.7–11.7); 3.50 | 9.5 (8.3–10.6); 3.33 |
| 1,000 transfers | `flows1000` | 36.5 (32.9–38.0); 1.89 | 32.8 (26.0–34.2); 1.63 |
| On two cores at each end | `two-core` | 12.9 (12.6–13.2); 3.37 | 13.1 (12.1–14.2); 3.63 |

[The journal](../hundred-gigabits.md) shows where the time goes.

## Throughput

At commit 409eaad, on a quiet 32-vCPU Zen 3, which has no AVX-512. In Gbit/s, over 5 seeds of 10 s for `main` and 3 or 4 s for the rest.

| Case | Name | Laneway | Plain | 0.1.0 | Nebula | No tunnel |
|---|---|---|---|---|---|---|
| 8 transfers, 8 paths of 2.5 Gbit/s | `main` | 18.6 (18.5–18.7) | 18.5 (18.3–18.5) | 18.7 (18.1–18.8) | 1.13 | 11.9 (9.6–16.7) |
| On two cores at each end, which also take the receive softirq | `two-core` | 14.8 (13.9–15.1) | | 11.7 (11.1–12.7) | | |
| The same with BBR | | 13.2 (11.9–14.1) | | 10.5 (9.3–11.2) | | |
| With super-packets split on the wire | `two-core-split` | 14.6 (13.5–15.3) | | 11.1 (10.2–11.9) | | |
| Over IPv6 | `two-core-ipv6` | 13.6 (12.5–14.6) | | 11.2 (10.3–11.6) | | |
| `main` with 0.1% loss, at 941bf18 | `main-loss` | | 16.2 (14.7–16.7) | 3.5 (3.3–3.5) | | |
| 8 transfers, unshaped | `unshaped8` | 42.7 (40.3–43.7) | 38.5 (34.0–38.8) | 38.3 (34.6–40.0) | 0.98 | 157 |
| The same with BBR | | 39.9 (38.5–41.7) | | 33.9 (30.5–34.8) | | |
| On 4 cores that each run two busy loops | `busy-cores` | 11.8 (11.0–13.9) | | 8.1 (7.1–8.3) | | |
| 1 transfer, unshaped | `single` | 10.4 (9.2–12.7) | 9.3 (8.8–10.3) | 9.4 (8.7–10.0) | 0.92 | 33.7 |
| The same with BBR | | 8.7 (8.4–9.5) | | 7.3 (6.1–8.0) | | |
| 1,000 transfers, unshaped | `flows1000` | 37.0 (31.5–39.4) | | 27.2 (25.8–28.8) | | |

| Gbit for each CPU-second, both ends together | Laneway | Plain | 0.1.0 | Nebula |
|---|---|---|---|---|
| `main` | 3.40 | 2.69 | 2.25 | 0.39 |
| `two-core` | 3.98 | | 3.12 | |
| `unshaped8` | 2.93 | 2.63 | 2.58 | 0.34 |
| `single` | 3.48 | 2.89 | 2.68 | 0.36 |
| `flows1000` | 1.67 | | 1.36 | |

On `main` the whole lab keeps 8.0 cores busy, 11.3 with 0.1.0, and 3.0 with no tunnel.

Multiport was timed beside Laneway at 9d50567 only with the whole lab on 6 cores of a busy Zen 5, over 4 seeds of 4 s. That processor has AVX-512, so both Laneways have the faster cipher.

| Gbit/s; Gbit for each CPU-second | Laneway | 0.1.0 | Multiport |
|---|---|---|---|
| `main` | 15.5 (14.8–16.5); 3.66 | 14.7 (14.5–15.7); 3.30 | 8.3 (6.6–9.3); 1.84 |
| `unshaped8` | 17.6 (17.0–18.9); 3.99 | 19.2 (18.0–21.3); 4.26 | 11.6 (10.7–13.2); 2.41 |
| `single` | 10.8 (9.5–11.3); 3.45 | 10.2 (9.2–12.6); 3.07 | 6.0 (5.5–7.4); 2.63 |
| `flows1000` | 7.6 (7.3–8.5); 1.60 | 6.9 (6.6–7.7); 1.49 | 6.6 (6.1–7.4); 1.40 |

With 32 vCPUs and AVX-512, Multiport carried 11.4, 27.6, 5.92 and 30.7 Gbit/s in those four cases, where 0.1.0 carried 18.5, 57.4, 12.2 and 23.4.

[The roofline](../roofline.md) shows where the time goes, and [tuning](../../docs/tuning.md) what a host can change.

## Shared fabrics

Many pairs share [one fabric](../../docs/lab.md#farms), at commit e79c22a. On 8-vCPU VMs, in percent of the ideal, over 10 seeds, or 20 for `slow-paths`. The trunk is 8 paths of 50 Mbit/s.

| Case | Name | TCP | Laneway | 0.1.0 | Multiport | No tunnel |
|---|---|---|---|---|---|---|
| 8 pairs with one transfer each, round trip 1 to 10 ms | `trunk` | CUBIC | 99.6 (97.5–99.6) | 63 (50–87) | 69 | 65 |
| | | BBR | 98 (97–101) | 69 (50–88) | 63 | 59 |
| The same at 40 ms | `trunk40` | CUBIC | 88 (65–97) | 63 (50–75) | 69 | 65 |
| | | BBR | 98 (89–100) | 63 (38–75) | 63 | 78 |
| 4 pairs with two each, at 40 ms | `trunk40x2` | CUBIC | 85 (76–94) | 82 (73–86) | | 65 |
| | | BBR | 99.7 (89–101) | 93 (79–100) | | 65 |
| Leaf and spine, the servers on one leaf | `leaf-up` | CUBIC | 99.6 (99.1–99.7) | 63 (50–75) | | 72 |
| The clients on one leaf | `leaf-down` | CUBIC | 99.6 (97.7–99.7) | 62 (50–87) | | 65 |
| One transfer, where six paths have a quarter of the rate | `slow-paths` | CUBIC | 100 (99.8–100) | 25 (25–100) | | |
| | | BBR | 99.9 (94–100) | 25 (25–100) | | |
| 100 farms drawn from their seeds | `farm` | Either | 98 (65–111) | 92 (51–104) | | 76 |
| One pair, 8 transfers on 8 × 200 Mbit/s at 40 ms | `wan40` | CUBIC | 90 (82–100) | 87 (76–94) | 49 | 74 |
| | | BBR | 100 (99.5–101) | 97 (87–100) | 50 | 65 |
| The same at 80 ms | `wan80` | CUBIC | 100 (90–120) | 75 (61–93) | 52 | 76 |
| | | BBR | 101 (98–103) | 97 (83–102) | 53 | 73 |

- Of the 100 farms, the 5th percentile is 76, and 9 were over 5% below no tunnel, the worst by 12%. The framing accounts for 4%. The worst are short CUBIC transfers at 55 ms and more.
  No tunnel is itself a draw: in the simulation it falls over 5% below its own first run on 31 farms of 100.
- Above about 220 Mbit/s for one transfer, a path's rate is learnt only by moving there. With that forced on the trunk, the simulation gives 96% at 1 to 10 ms, and at 40 ms 81% with CUBIC and 93% with BBR.
- Once each transfer has its share, it moves 0 times in 30 s with CUBIC and 0.75 with BBR, and probes take 0.24% (simulation, `settled`).
- On a fast path of 40 ms, a file of 3 MB takes 392 ms, where Nebula takes 389 (`files40`).

A *night* has 900 hosts in three sites fetch a file each, on paths scaled down to 10 Mbit/s, so it overloads the fabric. These are from the simulation, in seconds, for three seeds.

| | Laneway | No tunnel | A scheduler that knows everything |
|---|---|---|---|
| All on Laneway: it ends after | 260, 250, 248 | 280, 276, 288 | 248, 231, 231 |
| The slowest 1% of files take | 146, 146, 113 | 136, 145, 143 | 108, 101, 89 |
| Half on Nebula: it ends after | 288, 268, 273 | 364, 386, 358 | 342, 278, 306 |
| The slowest 1% of files take | 154, 143, 139 | 225, 216, 248 | 206, 152, 199 |

With half on Nebula the yardsticks leave those pairs on one path, while Laneway takes them off paths that lose packets.
On 20 nights of 60 hosts (`night60`), real daemons ended a median of 4% sooner than the simulation, from 16% sooner to 4% later.

## Realistic networks

These paths are [plain links](../../docs/lab.md#plain-and-clean-paths), with jitter, small buckets and datagrams one by one. On 8-vCPU VMs, in percent of capacity, over 3 or 4 seeds.

| Case | Name | Laneway | Ideal | No tunnel | Multiport |
|---|---|---|---|---|---|
| 8 × 100 Mbit/s, 0 to 3 ms of jitter | `jitter` | 99.8 (99.5–99.9) | 100 | 65 | 38 |
| 32 transfers on 32 paths | `wide` | 95 (89–96) | 100 | 68 | 22 |
| Policers | `policers` | 93 (86–93) | 100 | 65 | 50 |
| Both ways at once | `both` | 91 (91–92) | 94 | 65 | 47 |

| Case | Name | Laneway |
|---|---|---|
| 100 networks [drawn from their seeds](../../docs/lab.md#drawn-networks), at e79c22a | `random` | A median of 99.7% of the ideal, a 5th percentile of 66%, and 31% at worst. Ten were over 5% below no tunnel. Most of the worst have policers |
| 12 others, all with policers, at f8bd571, on 10 cores | `random` | A median of 95% of the ideal (69–115), where 0.1.0 has 77 and no tunnel 77. Three, with 2 or 3 paths each, were over 5% below no tunnel |
| From no tunnel to 80% of the paths' rate | `cold-plain` | 103 ms (83–124) |
| Back to 95% after the routes change, at f8bd571 | `reroute` | 0.8 s (0.6–1.0) |
| 8 UDP flows, each 80% of a path | `udp` | 1.0% lost (0.9–1.3) |
| Small calls beside 6 transfers, 90th percentile | `calls` | 0.8 ms over idle (0.7–1.4) |
| 8 callers of 1 kB beside them, at e79c22a | `callers-1k` | 1.0 ms over idle (0.7–2.0), and 1.3 with BBR |
| 16 clients fill one link | `clients` | 1.3%, 1.4% of it is probes and reports |
| One path that loses 0.5% and reorders 1% | `lossy` | 30%, 32% of capacity, where Nebula has 36%, 37% |

Without lane windows, one early loss on a long path leaves CUBIC with a small window for many seconds. BBR does not suffer from that. On a path that reorders, Laneway waits or drops to keep each flow in order, and Nebula does not.

## One connection

With `lanes.stripe`, on 8 × 100 Mbit/s, in percent of what it gets with no tunnel on one link of 800. Without it, it gets one path. Each figure is one run on 4 shared vCPUs,
from `lanelab bench conns/1/NAME -b laneway --set lanes.stripe=true`.

| Paths | Name | CUBIC | BBR |
|---|---|---|---|
| Round trips of 1, 10, 40 and 80 ms | `1ms` to `80ms` | 97, 99, 112, 98 | 92, 100, 95, 99 |
| Jitter of 3 ms | `jitter` | 99 | 99 |
| 0.1% loss, against a link with none | `loss` | 97 | 98 |
| Rates of 20 to 200 Mbit/s; cross traffic | `unequal`, `cross` | 99, 97 | |
| Policers; a cap on each 5-tuple | `policers`, `flow-cap` | 104, 95 | 94 on policers |
| 0 to 40 ms apart, two runs | `spread` | | 82, 114 |

On 8 × 2.5 Gbit/s and 32 EPYC vCPUs it carries 9.0 Gbit/s (8.6–9.3), where one pinned transfer on unshaped paths carries 10.0. A path's death stalled it for 37 to 271 ms (`lone-dead`).

## Other cases

At commit da1dbfe, on a quiet 32-vCPU Zen 3, over 4 seeds of 3 s. `zipf` is from a later build, over 6 seeds of 4 s. Paths are those of `main` unless stated. Multiport's two seeds are from another 32-vCPU VM.

| Case | Name | Laneway | 0.1.0 | Multiport |
|---|---|---|---|---|
| BBR, % of capacity | `main-bbr` | 99 (99–100) | 99 (98–100) | 49, 50 |
| Policers with no queue | `main-policer` | 67 (62–78) | 63 (55–66) | 48, 48 |
| Both ways at once | `both-ways` | 91 (81–93) | 90 (84–95) | 46, 52 |
| The VM loses a sixth of its CPU in pauses | `pauses` | 89 (87–90) | 92 (88–93) | 35, 36 |
| 16 hosts pull files from one | `zipf` | 97 (95–99) | 96 (86–99) | 76, 91 |
| 16 paths and transfers | `paths16` | 96 (93–96) | 92 (77–97) | |
| Paths of 1 to 4 Gbit/s | `unequal` | 95 (86–100) | 95 (70–101) | |
| Paths 0 to 40 ms apart | `skew` | 95 (86–96) | 93 (92–94) | |
| Small requests, idle, 99th percentile in ms | `rpc-idle` | 0.9 (0.8–1.0) | 0.9 | 0.7, 0.7 |
| Beside 4 transfers | `rpc-bulk` | 2.6 (2.3–2.8) | 4.0 (3.6–4.7) | 1.2, 5.2 |
| Beside 8, which fill every path | `rpc-full` | 8.0 (7.4–9.5) | 7.8 (7.3–8.1) | 6.3, 7.3 |
| 64-byte UDP, unshaped, in Mpps | `udp64` | 3.1 (2.8–3.3) | 3.2 (2.8–3.3) | 1.8, 2.5 |
| To a tuned Nebula, in Gbit/s | `stock-peer` | 1.37 (1.26–1.45) | 1.37 (1.19–1.41) | 1.46, 1.51 |

[Scale](../../docs/scale.md) has light traffic, lighthouses and failover in a fleet, and [links](../details/figures.md#several-links) has hosts with several links.
