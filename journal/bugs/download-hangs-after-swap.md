# A download never resumed after its client's restart

**Found by** the `t1` tester, a model. Script: `t1-download-hangs-after-swap`.

**How it showed.** A client that admits only ping was swapped from Nebula, restarted or killed during a download. Each of the server's retries was dropped for want of a rule, or reset. A restarted Nebula does the same. Our tests had open firewalls.

**Cause.** The new process knows no flows, and a client that only receives never speaks first. The kernel was asked about a connection only when this host did.

**Fix.** For one TCP timeout after a start, a segment that would be refused is checked with the kernel. It passes if this host opened the connection and the outbound rules allow that. Conntrack answers for containers and other translated connections.

**Wrong turns.** The report proposed one dump of the sockets at the start. That would miss containers, and an entry needs the peer's name, which a socket lacks.
Asking at any time was dropped too, as `firewall.conntrack.tcp_timeout` would then mean nothing.

**Cost.** A question takes about 50 µs on the packet path, so there are 200 a second at most, after a burst of 4,096. A gateway with no conntrack still knows nothing of a forwarded download. Nor does anyone of a UDP stream.
A connection whose listener has closed [passes for a call](demoted-peer-keeps-flows.md) if the host has neither conntrack nor a note of it.

**Tests.** `TestAClientWithAClosedFirewallHearsItsServerAfterARestart`, `TestADownloadOutlastsARestart` and `TestAFloodOfStraySegmentsPutsFewQuestionsToTheKernel`.

## An idle connection lost its reply

**Found by** a tester that is a model: `reports-idle-connection-loses-its-reply`. With the rules that `init` writes, an answer that came after 12 idle minutes was refused, as was each retry. A remote command that prints only at its end hangs so. Linux sends its first keepalive after two hours.

So the second wrong turn above was right after all. The kernel is now asked at any time, and in either direction, since a host with no outbound rule lost its own late answers alike. `tcp_timeout` still bounds the table, and ends flows that the kernel does not know.
A longer timeout in `init`'s and `join`'s files was not chosen: it helps no existing host, and any length is too short for some job. The case "after the TCP timeout" of `TestADownloadOutlastsARestart` has changed sides, and `TestAnIdleConnectionLastsAsLongAsItsSocket` is new.
