# A socket can stay dead after its device was made again (open, in the kernel)

> **Open: traffic stays down.** In a container, a socket can stay dead after the device is made again. Reconnect, or use a persistent device.

**Found by** earlier chaos runs ([K8](../checks/closing-check-2.md#sockets-that-outlive-their-device)). A tester, which is a model, could not repeat it with 18,000 sockets.

**How it shows.** After a daemon in a network namespace has been killed or stopped and has come back, a connected IPv4 socket sends into a black hole for good. Its packets never enter the new device.

**Repeated**, every time, on Linux 7.3 with no Laneway code: 19,900 sockets each took a route of another generation, and a TUN device was deleted and made again. Exactly one stayed dead, the tenth.
With Laneway's own device it is the second. So a fresh namespace is about as old as a quiet machine's root namespace, and the coincidence is not remote there.

**Cause**, as far as the behaviour shows. A deleted device's uncached routes move to the kernel's blackhole device, which belongs to the root namespace. A socket checks its route against the generation
of the route's device's namespace. If the root's happens to equal the one that the route was made in, the route passes for current. In the root namespace itself it cannot happen, and any change of the root's routes ends it.

**Why it is not fixed.** A process in a namespace can neither read nor advance the root's generation. It can advance its own, as the lab does, but that only moves the coincidence to another number, and the lab has met it
since. It also takes a writable `/proc/sys`, which most containers lack, or thousands of route events. The one sure way is that the device is never deleted.

**What to do.** In a container, use a persistent device, or the systemd unit, under which the device outlives a crash. `laneway upgrade` keeps the device too. A dead socket works again once it is reconnected.

**Test.** `TestSocketsOutliveTheirDevice` in `internal/tun`, marked as a known bug. It shows only while the root's generation is below about 400 and stands still.
