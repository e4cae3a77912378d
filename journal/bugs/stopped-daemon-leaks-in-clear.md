# With the daemon stopped, overlay traffic left in clear

**Found by** a reader that is a model, and confirmed on systemd 252 in a container. Before the unit's start and after its stop, `ip route get` for a peer's overlay address gave the default route. A mount or a job that retried then sent its packets to the ISP, or to whoever has that private range nearby. The unit held the device only across a crash.

**Fix.** `laneway guard` adds an `unreachable` route for each overlay network, with a metric below any other. `laneway-guard.service` runs it before `network-pre.target`, and the daemon's unit before each start. Programs get "No route to host" at once, as they do from a LAN.

| Not chosen | Why |
|---|---|
| The daemon adds the route | It starts after the network, and may fail to start. A trial run would also leave routes behind |
| Keep the device through a stop | Does nothing before the first start, and Nebula cannot take a device with our offloads |
| A `blackhole` route | It gives `EINVAL`, which misleads |
| An nftables rule | A firewall's reload flushes it |
| Guard unsafe routes too | A stopped daemon would then cut off a host whose exit route is `0.0.0.0/1` and `128.0.0.0/1`, and a LAN may rightly be reached another way. So those still leak |

**A trap, by reading.** systemd-networkd can delete routes that it did not make, also those with no link, unless their protocol is `kernel`. So the guard has that protocol, and is known by its metric.
That is untested: a start of networkd 252 deleted neither the guard nor a plain route, and `networkctl reconfigure` needs a D-Bus that the test's machines lack.

**Test.** `TestOverlayTrafficNeverTakesTheDefaultRoute` starts the units beside a slow network, as at a boot. No real boot was tried.
