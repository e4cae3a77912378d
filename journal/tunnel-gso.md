# UDP tunnels, read whole

**Problem.** TCP inside VXLAN cost three times the CPU of plain TCP. The device did not offer segmentation for UDP tunnels, so the kernel cut each super-packet, summed each segment, and made the daemon read them one by one.
Reads were a third of the sender's time, and a record for each packet a fifth.

**Decision.** `tun.tunnel_gso` offers it (Linux 6.17). The daemon cuts the super-packet itself, into the very packets that the kernel would have made. So nothing changes on the wire, and any peer will do.

Two daemons on a veth, with four CUBIC transfers for 3 s, on four shared cores of a busy Xeon VM with Linux 7.3. Old and new took turns twice.

| | Gbit/s | CPU-s a Gbit: the sender's daemon | The receiver's | All four cores |
|---|---|---|---|---|
| Plain TCP | 12.2 to 14.7 | 0.08 to 0.10 | 0.07 to 0.08 | 0.22 to 0.26 |
| VXLAN | 4.7, 4.6 | 0.33, 0.36 | 0.23, 0.24 | 0.73, 0.76 |
| **Read whole** | 6.8, 7.4 | 0.20, 0.19 | 0.21, 0.19 | 0.47, 0.45 |
| With `noudpcsum` | 3.7, 2.9 | 0.35, 0.45 | 0.46, 0.60 | 0.98, 1.25 |
| That, read whole | 3.2, 3.6 | 0.34, 0.29 | 0.63, 0.52 | 1.13, 0.93 |

We had expected a fifth, from the daemon's profile. But the kernel's cutting had been charged to the application.

## Why it is off by default

The kernel then wants a virtio header of 24 bytes, for the whole device. A build that assumes 10 would read nonsense, and a device outlives its daemon: in an upgrade, in systemd's store, or if it is persistent.

| Option | Why not |
|---|---|
| Always on, and shortened before a handover | A super-packet that waits in a queue when the offload goes off fails its read, by our reading of the kernel's source. A crash would still leave the long header |
| On once a tunnel's flow is seen | Every read and write would need a lock against the change |
| **An option, which is bound to the device** | Chosen. The handover's value of `tun.tso` changes with it, so e3a2b90a asks for a restart before it touches the device |

If a daemon with it crashes, and an older build then takes the device from systemd's store, that needs one more restart. It can be the default once no supported release assumes the short header.

Queues hide the longer header by `readv` and `writev`, so the rest of the program keeps its ten bytes.

## What is left

It still costs twice what plain TCP does.

- The receiver writes a UDP super-packet, which its kernel cuts and joins again: a third of that daemon's time. A tunnel's super-packet would spare it.
- Each packet crosses with its headers and checksums. To slice them as TCP's are needs a new kind of record.
- Datagrams with no UDP checksum are never joined, as the kernel would add one. That is the `noudpcsum` rows.
