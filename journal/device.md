# Living with the host's device

## The problem

Each of these was reproduced on real daemons, and each is a host that Nebula runs on.

- After Laneway had used a device made by `ip tuntap add`, Nebula's TCP and UDP were dead. The kernel keeps `TUNSETOFFLOAD` on a
  persistent device, Nebula never calls it, and so it read packets with no checksum. Ping still worked, which hides the cause.
- A missing `/dev/net/tun`, a name over 15 bytes, and a refused MTU, ring length, qdisc or socket mark were fatal. Nebula makes the node,
  lets the kernel cut the name, and logs the rest.
- In a `systemd-nspawn` container the node has mode 600. Nebula's unit runs as root; ours failed for ever.
- A removed route or address, or a device set down and up, stayed broken, with nothing in the log.

## A persistent device after a crash

| Option | Verdict |
|---|---|
| Reset at a clean stop only | Leaves the worst case, since an operator goes back to Nebula when Laneway has crashed |
| No offloads on a persistent device | Safe, but gives up most of the speed |
| Clear `IFF_PERSIST` while running | A crash would then delete the operator's device, with its qdiscs |
| `ExecStopPost=` | Covers only the unit |
| **A second process that holds one queue and waits on a socket** | Chosen. The socket closes however the daemon dies, and an upgrade passes it on |

It holds a queue so that nobody else can have attached by the time it resets the device. The reset keeps no saved state: it turns offloads and
steering off, and restores `gso_max_size`. It also deleted our `noqueue`, until [we stopped setting that](bugs/shaper-cannot-be-added.md).

Two guesses were wrong, and a before-and-after comparison of `ethtool -k` and `tc` caught both. `tc qdisc add` does not fail over an operator's
qdisc of another kind: it replaces it. And the netlink library's `QdiscDel` sends no kind, so it deletes whatever is there.

## Repairs

A repair only adds: `RTM_NEWADDR` and `RTM_NEWROUTE` with `NLM_F_EXCL`. "It exists" then means that it is either intact or somebody else's,
and both are left alone, so the table is never listed, which matters on a host with a full BGP feed. One `RTM_F_FIB_MATCH` lookup tells the
two apart for the report. Addresses have `IFA_F_NOPREFIXROUTE`, or the kernel would put back its own route, with the wrong MTU, before ours.

Any netlink event is only a prompt, and the socket is opened afresh for each look, 200 ms apart. So a flood of events costs five looks a second and
an idle host none. A program that undoes each repair gets 12, and then one every 20 s. A device that is down stays down: that is an instruction.

Our routes carry protocol 76, so that a later process can remove those that its config no longer has. Guessing from the MTU attribute would have
taken an operator's.

Packets that were queued before steering was complete are discarded. They sit in the wrong queue, and later ones would overtake them.
