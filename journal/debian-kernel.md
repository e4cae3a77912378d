# Debian's kernel, and datagrams that were late on a sound link

## The test

The development kernel is newer than any user's, and has no netem. `e2e/guest` boots Debian 12's 6.1 under `qemu-system-x86_64`, in software and
with no network card. The initramfs holds busybox, nine modules, the two daemons and the test's own binary, which runs itself again inside. So the
guest uses the lab and its checked traffic as they are, where a shell script with `ip` and iperf3 would have checked no byte.

The same test passed on Debian 11's 5.10.223, with memlock at its default. That is the oldest kernel that we have run, and so the oldest that we support.

## Why 3 to 9% were late

Under emulation a daemon carries 30 to 60 Mbit/s, and with 8 streams the receiver dropped whole super-packets as `late`.

| Guess | Evidence |
|---|---|
| netem and veth reorder between CPUs | Wrong. Bare UDP over the same link had none of 23,820 out of order, and no dropped run was late within its own leg |
| The transmit ring changes with the CPU | Wrong. It stayed after each leg was kept to one ring |
| **The receiver gives up on a marker that it has not read yet** | Each burst of drops followed a wait that ran out after 256 ms. The kernel's stamps showed that the dropped datagrams had lain in our own socket for 0.6 to 1.5 s |

When a flow moves by choice, the receiver holds the new leg's packets until the marker comes on the old leg. The sender sizes that wait by the
path. But a receiver that is short of CPU has a deep queue in the old leg's socket and none in the new one's. Emulation only makes that
easy to see: any host that falls 256 ms behind does the same.

## The fix

`Guard.NoteLag` lengthens every wait by the longest time that a datagram has lately lain in a socket, up to 1.5 s. On a host that keeps up, that is a
millisecond or two, so a lost marker costs what it did. Waiting a second always would have needed no code, but a marker is sent once, and
every loss of one would have stalled its flow for that second.

| Receiver | Late, of 35,000 to 80,000 datagrams in each run |
|---|---|
| Before | 2.3%, 4.3% |
| With the lag added | 0, 0, 0, 0, 0.1%, 0.7% |
| With the lag, and with workers that take all sockets in turn | 0 in four runs |

The workers alone also dropped none in one run, but five waits still ran out early in it. The machine was overloaded throughout.

## A second cause, on two cores

With two virtual CPUs, 0.1 to 2.3% were still late, and now within their own leg. Each time one datagram came just ahead of up to 150 that were sealed before it.
That was a flow's tail. It was recorded before its batch was sent, the sending thread lost its core, and the control goroutine, which had seen a probe get through,
sent the tail again. A tail for a Laneway peer is now recorded after its batch has left. Five guests, each held to two cores, then had none late in 330,000.
