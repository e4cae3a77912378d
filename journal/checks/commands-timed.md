# The commands, timed on small and large inputs

**Problem.** Most commands had been timed only at the sizes of their tests. [One script](../../experiments/commands/commands.py) now runs them at any size, in namespaces of its own.
These are seconds, from single runs on 4 cores of a busy Zen 5. Starting the binary takes 0.012.

| With 70 entries; with 30,000 | `-test` | Start | `reload` |
|---|---|---|---|
| Firewall rules | 0.02; 1.9 | 0.08; 1.5 | 0.02; 1.0 |
| Rules with overlapping port ranges | 0.02; 1.9 | 0.09; 1.6 | 0.02; 1.2 |
| Blocklist | 0.02; 2.1 | 0.08; 1.1 | 0.03; 1.1 |
| `tun.unsafe_routes` | 0.02; 1.2 | 0.10; 2.2 | 0.03; **about 22** |
| `tun.routes` | 0.02; 1.1 | 0.09; 2.1 | 0.02; **about 20** |
| `static_host_map` | 0.01; 0.7 | 0.09; 0.5 | 0.02; 0.4 |
| `remote_allow_list` | 0.02; 0.5 | 0.08; 0.4 | 0.02; 0.3 |

With any of them, `status` and `doctor` took under 0.03, and a stop with no reload pending under 0.08.

| | 7 hosts | 3,000 |
|---|---|---|
| `init` | 0.03 | 7.3 |
| `init` of one more | 0.02 | 0.19 |
| `cert sign` | 0.02 | 0.12 |
| `cert renew` of one; of all | 0.02; 0.01 | 0.02; 0.39 |
| `fleet serve`, the first time | 0.04 | 2.4 |
| `fleet token` | 0.02 | 0.02 |
| `join` of a known host; of a new one, just after that start | 0.04; 0.02 | 0.02; 2.3 |
| `fleet status` | 0.02 | 0.12 |
| `fleet policy FILE` | 0.06 | 0.15 |
| `fleet revoke` of one; of half | 0.13; 0.11 | 0.22; 0.65 |
| `fleet groups`; `export`; `backup` | 1.1; 2.0; 1.0 | 0.7; 2.0; 1.0 |

**The worst gap was a reload with many routes.** The command gave up after 3 s, and a stop then waited 34 to 39 s for two such reloads.
Each wanted route was sought among all those installed, and the reverse. They are now indexed by prefix and metric, and `BenchmarkReloadOfManyRoutes` times that. A reload of 30,000 then took 1.7 to 2.0 s, where `-test` alone takes 1.2.

The last row's times do not grow with the fleet, so they are probably waits. They were not traced, nor was the slow join. Commands on a host with many peers are [timed apart](../light-peers.md), as are [the roles](../roles.md).

On a one-core gateway that was saturated by 50,000 flows and short connections, these took, in ms: `status` 74, `flows` 755, `top -c 1` 57, `doctor` 62. `flows` watches for 500.
