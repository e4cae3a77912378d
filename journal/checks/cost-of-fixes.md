# What the fixes of the testers' finds cost

The fixes in [bugs/](../bugs) add a few loads and compares to the packet path: a replay window for each socket, a test of the path for each batch, a look at each packet's fragment bits,
and the spell of drops. They were timed together, and none alone. Each bug's file has its cost in behaviour.

b7a7fb0 and e533c97 took turns, five runs each, as plain builds on a 32-vCPU AMD EPYC that ran nothing else but has other tenants. Cells are medians, with the range.

```sh
lanelab bench main unshaped8 single udp64 stock-peer rpc-idle -b laneway=BINARY --seed 7002 --seeds 1
```

| Case | b7a7fb0 | With the fixes |
|---|---|---|
| `main`, Gbit/s | 18.4 (18.3–18.6) | 18.4 (18.3–18.5) |
| `main`, Gbit for each CPU-second | 2.53 (2.31–2.70) | 2.52 (2.37–2.65) |
| `unshaped8`, Gbit/s | 33.1 (32.3–38.2) | 38.4 (32.8–39.0) |
| `single`, Gbit/s | 8.47 (8.18–9.18) | 8.68 (7.93–9.59) |
| `udp64`, Mpps | 2.98 (2.94–3.14) | 3.02 (2.88–3.21) |
| `stock-peer`, Gbit/s | 1.42 (1.33–1.49) | 1.36 (1.06–1.48) |
| `rpc-idle`, median µs | 567 (529–617) | 597 (543–771) |

The ranges overlap everywhere, so no cost is shown, and no gain. The worst runs toward Nebula and of `rpc-idle` were the fixed build's, so a few percent there is not ruled out.

The same was repeated at 85ff2ed, four runs each, with `relay` added.

| Case | b7a7fb0 | With the fixes |
|---|---|---|
| `main`, Gbit/s | 18.55 (18.3–18.6) | 18.5 (18.5–18.6) |
| `main`, Gbit for each CPU-second | 2.76 (2.60–3.06) | 2.72 (2.65–3.00) |
| `unshaped8`, Gbit/s | 40.7 (39.2–41.6) | 39.6 (35.4–41.8) |
| `single`, Gbit/s | 9.86 (9.30–10.7) | 9.49 (8.58–10.4) |
| `udp64`, Mpps | 3.29 (2.87–3.59) | 3.13 (2.85–3.36) |
| `stock-peer`, Gbit/s | 1.51 (1.48–1.56) | 1.47 (1.35–1.58) |
| `relay`, Gbit/s | 6.07 (5.84–6.25) | 6.36 (5.86–6.88) |
| `rpc-idle`, median µs | 539 (495–554) | 523 (499–558) |

The ranges overlap again. But the four direct cases that the CPU limits are 3 to 5% lower, and each one's worst run is the fixed build's, so a cost of that size may be real.

And at a4df546, five runs each. By then the path also had the copies of TCP retries toward Nebula, the count of its long packets, and the check for our own route trials.

| Case | b7a7fb0 | With the fixes |
|---|---|---|
| `main`, Gbit/s | 18.5 (18.4–18.6) | 18.5 (18.4–18.6) |
| `main`, Gbit for each CPU-second | 2.56 (2.37–2.96) | 2.85 (2.46–2.94) |
| `unshaped8`, Gbit/s | 37.5 (32.2–40.6) | 36.9 (32.1–40.4) |
| `single`, Gbit/s | 8.62 (8.06–10.9) | 9.58 (7.88–10.8) |
| `udp64`, Mpps | 2.81 (2.58–3.35) | 3.28 (2.98–3.39) |
| `stock-peer`, Gbit/s | 1.36 (1.26–1.60) | 1.48 (1.30–1.52) |
| `stock-peer`, retransmits | 933 (659–1153) | 1144 (740–4865) |
| `relay`, Gbit/s | 5.87 (5.35–6.37) | 6.05 (5.04–6.26) |
| `rpc-idle`, median µs | 529 (508–616) | 521 (497–587) |

The 3 to 5% did not come back. The worst runs of `single` and `relay` are the fixed build's, and so is one run toward Nebula with four times the usual retransmits.

And at e336767, five runs each, with the ticket for each relay entry, the wait for a relay's stragglers and the firewall's question about accepted connections.

| Case | b7a7fb0 | With the fixes |
|---|---|---|
| `main`, Gbit/s | 18.5 (18.4–18.6) | 18.5 (18.4–18.6) |
| `main`, Gbit for each CPU-second | 2.90 (2.48–3.06) | 2.77 (2.64–3.00) |
| `unshaped8`, Gbit/s | 40.4 (31.2–41.7) | 40.0 (38.6–40.7) |
| `single`, Gbit/s | 10.4 (8.34–10.7) | 9.58 (9.38–10.1) |
| `udp64`, Mpps | 3.37 (2.77–3.47) | 3.26 (3.07–3.41) |
| `stock-peer`, Gbit/s | 1.45 (1.37–1.62) | 1.55 (1.50–1.57) |
| `relay`, Gbit/s | 6.05 (5.78–6.18) | 6.32 (5.73–6.54) |
| `rpc-idle`, median µs | 564 (532–609) | 530 (484–567) |

The ranges overlap, but the median of `single` is 8% lower, and the fixed build's untimed first run of it gave 8.14. The cases use IPv4, so the check of an IPv6 socket's transmit ring is not in them.

And at 121a909, five runs each, after the last changes to the firewall and to early data.

| Case | b7a7fb0 | With the fixes |
|---|---|---|
| `main`, Gbit/s | 18.5 (18.3–18.6) | 18.5 (18.1–18.5) |
| `main`, Gbit for each CPU-second | 2.65 (2.49–2.80) | 2.55 (2.47–2.67) |
| `unshaped8`, Gbit/s | 38.3 (37.5–39.1) | 37.8 (34.6–39.2) |
| `single`, Gbit/s | 9.24 (8.63–9.94) | 9.43 (9.05–10.0) |
| `udp64`, Mpps | 3.22 (2.84–3.31) | 3.20 (3.10–3.30) |
| `stock-peer`, Gbit/s | 1.46 (1.05–1.50) | 1.45 (1.39–1.46) |
| `relay`, Gbit/s | 5.67 (5.44–6.40) | 5.56 (5.54–6.46) |
| `rpc-idle`, median µs | 589 (540–664) | 551 (540–574) |

The 8% did not come back. `main` moved about 4% less for each CPU-second in both sets, within the ranges, so a cost of that size may be real.

And at 61193b8, five runs each, after the changes to rate caps and to what counts as a Nebula's return.

| Case | b7a7fb0 | With the fixes |
|---|---|---|
| `main`, Gbit/s | 18.5 (17.8–18.6) | 18.5 (18.3–18.5) |
| `main`, Gbit for each CPU-second | 2.64 (2.41–2.93) | 2.60 (2.50–2.80) |
| `unshaped8`, Gbit/s | 38.2 (37.6–41.1) | 38.7 (37.9–40.7) |
| `single`, Gbit/s | 9.09 (8.26–9.91) | 9.35 (8.46–11.0) |
| `udp64`, Mpps | 3.18 (2.90–3.36) | 2.95 (2.73–3.23) |
| `stock-peer`, Gbit/s | 1.45 (1.36–1.60) | 1.47 (1.28–1.55) |
| `relay`, Gbit/s | 5.79 (5.53–6.81) | 5.99 (5.87–6.15) |
| `rpc-idle`, median µs | 551 (500–689) | 556 (541–566) |

The ranges overlap again, but the median of `udp64` is 7% lower, which may be real.

And at 2c735f4, three runs each, after the last change to the packet path.

| Case | b7a7fb0 | With the fixes |
|---|---|---|
| `main`, Gbit/s | 18.5 (18.5–18.5) | 18.5 (18.4–18.5) |
| `main`, Gbit for each CPU-second | 2.72 (2.70–2.82) | 2.58 (2.54–2.79) |
| `unshaped8`, Gbit/s | 37.5 (35.3–39.0) | 38.8 (37.3–39.0) |
| `single`, Gbit/s | 9.40 (9.11–9.48) | 9.68 (8.39–9.98) |
| `udp64`, Mpps | 3.02 (2.99–3.10) | 3.15 (3.09–3.24) |
| `stock-peer`, Gbit/s | 1.39 (1.25–1.52) | 1.53 (1.29–1.55) |
| `relay`, Gbit/s | 5.53 (5.29–5.87) | 5.87 (5.40–6.20) |
| `rpc-idle`, median µs | 566 (566–586) | 587 (547–595) |

The 7% did not come back. `main` has now moved 2 to 5% less for each CPU-second in four sets, so that cost is probably real.

**A false alarm.** In an earlier set of three, at 8b293f7, one run of `main` gave 15.9 Gbit/s with 70 moves, where the others gave 18.4 with about 8. In 24 more trials of each build,
b7a7fb0 was under 17 Gbit/s in 8 and the fixed one in 2. All but one of b7a7fb0's fell in rounds where the virtual CPUs waited for their host, and that one gave 15.8 with 44 moves. So such runs are older than the fixes.

Not timed: rate caps, fragments and packets with IP options, whose fixes copy or sum more.
