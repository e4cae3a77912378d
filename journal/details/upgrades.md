# What an upgrade keeps, and how the device is kept, in 0.2.0

These add to [the manual](../../docs/installing.md#upgrading).

The old process starts the new one, which reads the configuration afresh and then takes the device, the sockets and the tunnels.
Packets wait in the kernel for the pause between the two: a few milliseconds, or about 0.1 s with 100,000 flows and 0.15 s with 900 peers that have lanes. What overflows the device's queue meanwhile is lost. Peers, whether Laneway or Nebula, need do nothing.
A command or signal that comes meanwhile, a second `upgrade` too, is served by whichever process carries on. A name in `listen.host` is looked up only at a start.

| Kept | Starts afresh |
|---|---|
| The device, with its addresses, routes and qdiscs | The process ID, the uptime and the counters |
| Tunnels with their lanes, relayed pairs, their other addresses, and what a lighthouse knows, its DNS names too | Most of what was measured of the paths, and handshakes that were under way, except our call to a Nebula that has a tunnel. The packets that wait for them are kept |
| The firewall's flows, if the new rules would allow them, and the DNS socket | The metrics listener, which closes for a moment |
| Rate caps, to within 50 ms of their traffic | What waits for a cap beyond those 50 ms is dropped |
| Packets in flight | With `listen.dscp: inherit`, those on a lane that has carried several classes may be lost |

| If | Then |
|---|---|
| The new binary or its configuration fails, hangs or is killed | The old process carries on, and `upgrade` exits 1. If that happens after the new one has begun to send, the old one makes new tunnels, as after a restart |
| The old process is killed | It is a crash like any other |
| The certificate's addresses have changed, or `cipher`, `control.socket`, `lanes.ports`, `lighthouse.am_lighthouse`, `routines`, `listen.host`, `port` or `gro`, or `tun.dev`, `disabled`, `tx_queue`, `steering`, `tso` or `uso` | Nothing happens, and `upgrade` exits 4. The package then tests the configuration, and restarts the daemon if it passes |
| The daemon is process 1 of a container | The same |
| The unit now names another configuration than the daemon was started with | A handover keeps the old path, so the package tests the new one and restarts the daemon |

A systemd unit of `Type=notify`, such as ours, is told the new process ID, and the new process is systemd's own child. Any other supervisor sees the daemon exit, so under one of those, restart it instead.

Under the unit the device also outlives a crash, because systemd holds it open. Until the daemon is back, packets for the overlay
are dropped, and do not leave by the default route. `systemctl stop` and `restart` remove it.

## The device

| If | Laneway |
|---|---|
| `/dev/net/tun` is missing | Makes it, if it runs as root or under the unit |
| `tun.dev` is over 15 bytes | Uses the first 15, as Nebula does |
| The kernel refuses an offload, the MTU, the ring length or `listen.so_mark` | Logs one line, runs without it, and shows it in `doctor` |
| Something removes an address or route of the device, or sets it down and up | Puts them back within a second, and logs that. After 12 repairs in quick succession it makes one every 20 s |
| Something replaces one of its routes, or leaves the device down | Leaves that alone, and warns in the log, `status` and `doctor` |
| The device has a qdisc that you added | Keeps it. It sets none of its own |
