# Figures taken as features were built

These are of builds before 0.2.0, on several machines, and were not taken again. [Performance](../../docs/performance.md) has the release's.

## Several links

From `lanelab bench`, on a 32-vCPU VM that was busy with other work. Links are veth pairs with equal metrics, shaped to 400 Mbit/s, with a round trip of 1 ms, CUBIC
and the kernel's default buffers. Medians, with ranges.

| Case | Result |
|---|---|
| `nics/*/*/*`: 8 transfers, two equal links at either end or both, in all 30 layouts | 100% of their sum (93–102) |
| `nics-unequal`, `nics-slow-first`: 8 transfers, links of 400 and 40 Mbit/s | 0.40 Gbit/s, where the faster alone carries 0.36 |
| `nics-lone`: one transfer on those links | 0.38 Gbit/s (0.37–0.38) |
| `nic-silent`: a link dies at full load | UDP gap 100 ms (82–140), TCP stall 297 ms (282–386) |
| `nic-carrier` | 122 ms (27–271), 315 ms (302–625) |
| `nic-address` | 54 ms (30–208), 295 ms (266–563) |

## Fleets

The authority and all hosts shared 3 cores of a busy AMD EPYC, with no added delay. Each figure is the worst of at least three, but the joins of 900 hosts were timed once.

| Real daemons, on SQLite | Time |
|---|---|
| From `join` to the first ping's answer | 0.34 s |
| A revocation is in force on all of 300 | 1.0 s |
| The same, when only the lighthouse reaches the authority | 1.3 s |

The hosts below have no tunnels, and keep their state in memory: `go test ./internal/cli/fleetcmd -run '^$' -bench Fleet -benchtime 3x -fleet.hosts 9000`.

| Seconds | 900, SQLite | 9,000, SQLite | 900, PostgreSQL | 9,000, PostgreSQL |
|---|---|---|---|---|
| A revocation is in force on all | 0.3 | 3.1 | 0.3 | 1.8 |
| `revoke` returns | 0.5 | 4.2 | 0.6 | 4.6 |
| Up to 1,000 joins at once | 2.0 | 3.3 | 5.6 | 7.9 |
| `fleet status --json` | 0.03 | 0.3 | 0.04 | 0.5 |

## File servers

In these tables each of 8 paths has a round trip of 2 ms when *clean*, and of 40 ms with 0.2% lost each way when *lossy*. Cells are Mbit/s over the whole copy, login included.

### One connection

As pinned / striped, with CUBIC, on paths of 50 Mbit/s and 4 vCPUs, from `sudo go test ./e2e -v -run TestFileServers -figures`. The small file has medians of 7 runs, and the large one run.

| Client | 64 MiB, clean | 64 MiB, lossy | 512 KiB, clean | 512 KiB, lossy |
|---|---|---|---|---|
| `rsync` over ssh | 45 / 263 | 40 / 116 | 11 / 12 | 3.4 / 3.4 |
| `scp` | 43 / 249 | 40 / 107 | 11 / 12 | 3.0 / 3.0 |
| `curl` | 46 / 273 | 43 / 155 | 38 / 48 | 13 / 13 |
| `smbclient` | 46 / 205 | 42 / 152 | 24 / 27 | 5.0 / 5.0 |

A default NFS mount, on the slow paths below, gets 1.5 / 3.7 when they are clean and 1.5 / 3.2 when lossy.

### NFS and SMB mounts

These are from Debian's Linux 6.1 under emulation, so the paths have only 2 Mbit/s and reads are 256 KiB. Cells are Laneway without `lanes.windows` / Nebula 1.11.1 / no tunnel. They are means of 1 or 2 runs, from
`sudo go test ./e2e/guest -v -run TestMounts -figures -parallel 2 -timeout 1h`. Two runs can differ by up to 1.8 times.

| Mount | Clean, CUBIC | Clean, BBR | Lossy, CUBIC | Lossy, BBR |
|---|---|---|---|---|
| NFS | 1.7 / 1.8 / 1.8 | 1.7 / 1.8 / 1.8 | 1.7 / 1.7 / 1.8 | 1.6 / 1.7 / 1.7 |
| With `nconnect=8` | 3.2 / 1.6 / 2.8 | 2.9 / 1.7 / 3.4 | 2.5 / 1.6 / 3.0 | 2.9 / 1.6 / 2.7 |
| And 16 MiB of read-ahead | 8.8 / 1.7 / 8.1 | 10.2 / 1.6 / 4.3 | 7.2 / 1.6 / 7.7 | 9.3 / 1.5 / 7.2 |
| SMB with 8 channels, 1 reader | 2.7 / 1.8 / 3.1 | | 2.5 / 1.7 / 2.7 | |
| With 8 readers | 8.0 / 1.8 / 8.1 | 6.4 / 1.7 / 7.4 | 7.0 / 1.7 / 7.9 | 5.7 / 1.7 / 8.3 |

Without repair, on the lossy paths of 50 Mbit/s, BBR carried 4 to 6 times as much as CUBIC. On clean ones it made little difference.

## Rate caps and the cipher

Capped traffic is sealed on one core, which reached 1 to 2.7 Gbit/s on a busy machine. With VAES, Intel's library saved about a fifth of the CPU that transfers take.

## What the lab can carry

With no tunnel, on a 32-vCPU VM that was running other work:

| Load | Result |
|---|---|
| 8 TCP streams on 8 plain links, held to 8 cores | 100% of the rate from 0.8 to 8 Gbit/s in all, for 4 to 5 cores with the hosts' own TCP |
| 8 TCP streams, unshaped (`bench unshaped8 -b bare`) | 151 Gbit/s; 60 with `Split` |
| 48 TCP streams on 8 paths of 2.5 Gbit/s, with no delay or 40 ms | 2.499 to 2.500 Gbit/s on every path |
| 8 TCP streams, each capped at 2.5 Gbit/s (`bench flow-cap -b bare`) | 19.1 Gbit/s, the whole of the caps |
| 64-byte UDP in super-packets, 0 to 40 ms (`bench skew-moves -b bare`) | 2.0 Mpps, none lost or reordered |
| 1,200-byte UDP in super-packets, 0 to 40 ms (`bench udp-2mpps -b ideal`) | 2.0 Mpps, none lost on the paths |
| Building a lab | 30 ms for 2 hosts, 110 ms with shaped paths, 5 s for 900 hosts |

## Platforms

The test suite runs the quick start above with the unit's capabilities. It installs, upgrades, stops and purges the `.deb` under systemd 252, in
`systemd-nspawn` containers, and boots Debian 12's Linux 6.1. The rest was run outside the suite.

| What | Where | Tried |
|---|---|---|
| amd64 `.deb` | Debian 12 with systemd 252, in two `systemd-nspawn` containers | Install, start, TCP over lanes with every offload and steering on, good and bad reloads, restart after a kill, DNS on port 53, metrics, upgrade and purge |
| The same | One such container | An upgrade under ping that lost nothing, one with a bad config, one from a daemon too old to hand over; a kill, after which the device and its route stayed; a deleted device, a persistent one, and no `/dev/net/tun` |
| x86-64 `.rpm` | The same container, with Debian's `rpm --nodeps` | Install, start, ping, reload, upgrade and removal |
| amd64 binary | `qemu-system-x86_64`, Debian 11's Linux 5.10 | Checked transfers over lanes and with Nebula, with every offload but `tun.uso`, which needs 6.2 |
| arm64 binary | `qemu-system-aarch64`, Linux 6.1 | Four checksummed downloads over a tunnel to an amd64 host |
| arm64 binary | `qemu-aarch64` 7.2, user mode | `cert`, `init` and `-test`. The daemon cannot start there, for want of `SO_TIMESTAMPNS` |
