# Real file servers

Every other measurement uses our own traffic or iperf3. A farm reads from NFS and SMB mounts, whose clients decide how many connections there are and how much is in flight.
So `internal/lab/fileserver` copies one file with real servers and clients, and checks every byte. [The figures](details/figures.md#file-servers) have the tables, from a release build of 409eaad.

## What limits a copy

| Found | Evidence, in Mbit/s |
|---|---|
| With one connection, Laneway is level with Nebula and 4% below no tunnel, which is the framing | `smbclient`: 43.8, 44.1 and 45.6 |
| Several streams of one pair gain most | `rclone` with 8: 315 (307–348) on 8.0 paths at once. No tunnel has 152 (122–184) on 5.0, and Nebula 46 |
| Several hosts gain less, as each pair must find a free path by itself within a copy of about 8 s | 8 `smbclient`s: 213 (197–256), against 125 (123–173) and Nebula's 109 (68–144). They would fill 350 |
| `nconnect` alone does not fill the paths | 1.7 without it, 3.2 with it, and 8.8 with 16 MiB of read-ahead too, of about 14 |
| SMB's channels likewise need readers | 2.7 with one, and 5.7 and 10.3 with 8 |
| Loss holds CUBIC down on every path alike | `rclone` with 8 streams: 49 with CUBIC, and 282 with BBR. No tunnel has 54 and 175 |
| At 2 Mbit/s a path is slower than that limit, so the guest does not show it | NFS on one connection: 1.7, clean or lossy |

## Where Laneway loses

- With loss and CUBIC, 8 connections get 9 to 14% less than with no tunnel. The framing is 4% of that. With 8 hosts Nebula gets the same.
- The SMB mount with 8 readers is up to 31% below no tunnel, though it mostly uses more paths: 6.1 against 5.7 in the worst cell. The copy lasts about 10 s in an emulated guest, and we did not separate the daemon's CPU from its moves.

## What failed

| Tried | Result |
|---|---|
| Three measurements at once in one guest | Emulation was the limit. Each now has a guest |
| Four guests at once on 6 cores | Laneway's SMB rows fell to 2.0 to 6.7, from 5.2 to 10.3 with two guests, while no tunnel kept 5.9 to 7.8. Only figures that one path limits were kept from that run |
| SMB's usual reads of 4 MiB in the guest | One would take a path 16 s, so both kinds of mount read 256 KiB |
| Samba's default interfaces | It offers the tunnel's address only if given it with a mask shorter than /32, and a client opens several channels to one address only if that claims RSS |

No mount has been measured at a farm's rates, since only the emulated kernel has the NFS and SMB clients. Writes were not measured.
