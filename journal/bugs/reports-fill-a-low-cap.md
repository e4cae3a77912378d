# A host's own reports fill a low rate cap (half open)

**Found by** the `packets` tester, a model. Script: `packets-reports-starve-a-cap`. Promise H12.

**How it showed.** Under a cap of 256 kbit/s, a host that received from three peers answered 0 of 20 pings, and still sent 292 kbit/s.

**Cause.** A report goes to each sending peer every 20 ms, about 100 kbit/s with eight lanes. Reports are charged but never wait, so the cap stayed a second in debt and its queue was never due.

**Fixed:** the starvation. What is queued keeps an eighth of the rate, however much else is charged. The script gets 20 of 20 pings.

**Open:** the reports alone still pass the cap: 295 kbit/s in the script. Sending fewer was considered, and not tried on daemons. A sender that
has no report within its probe timeout takes the path for dead and probes several, and the answers cost more than the reports saved. The receiver
would have to tell the sender its interval, and the sender widen its timeout by that, within the 3 s of promise 4. Older senders would not.

**Test.** `TestAHostUnderALowCapSendsWhileItReceives` in `internal/lanes` requires the first, and expects the second to fail.
