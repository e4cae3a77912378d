# A receiver behind a restarted NAT never got its stream back

**Found by** a tester (a model) that was given the fix for [a paused sender](receiver-drops-a-paused-sender.md), which brought it back: `verify6-receiver-behind-restarted-nat-never-returns`. The last release and Nebula fail the script too.

**How it showed.** A server streamed one way to a client behind a random-port NAT, with no lighthouse. The NAT was down for 3 s or more, and forgot its sessions or changed its address. The stream never came back.

**Cause.** That fix kept a receiver's search from making the tunnel suspect, to spare it the removal. But suspicion also sent the tests on the tunnel's own path, which alone move a sender to a new mapping.
Punches and probes do not, so the sender dropped the tunnel, and had no address to call.

**Fix.** From a second after its unanswered probe, the receiver tests the tunnel's own path each second, until it hears the peer or has data to send (`showAddress` in `candidates/listener.go`).
A sender that still has the tunnel moves. One that has dropped it answers with a recv_error, which leads to a call. These tests do not end the tunnel, or take the place of punches.

**A failed attempt.** The first try sent the test wherever the search would have raised the suspicion. It passed no case: a search with no data behind it gives up before even a short outage ends.
Keeping the suspicion and skipping only the removal was not tried, as its calls would pile up at a paused sender.

**A second fix.** At first the tests ended after two minutes, so a longer outage still stopped the stream. They now go on, 1/120 of the silence apart: 5 s after ten minutes, and 30 s after an hour.
They are no activity for `tunnels.drop_inactive`.

**Cost and limits.** A sender that has died is sent about 530 small tests in the first hour, and 900 in the first day.

**What was left.** With no lighthouse, the stream waited for the receiver to send if the outage outlasts the tunnel of a sender with `listen.send_recv_error: never`.
On real daemons it had not resumed 65 s after an outage of 50 s, and with recv_errors it did at once, in one run each. `TestReceiverBehindARestartedNATGetsAQuietSendersStreamBack` failed on every seed.
An upgrade of the receiver during the outage is [another bug](upgrade-drops-a-paused-sender.md).

**An attempt at that.** The receiver's routine check began a call whenever the sender had been silent for `timers.pending_deletion_interval`. The expected failure then passed, and on real daemons the stream resumed 5 s after the NAT, in one run.
But the calls pile up at a sender that is only paused: after 50 s it held five tunnels to the receiver's one. `TestReceiverKeepsTheTunnelOfAPausedSender` and `TestSenderThatWasOnlyPausedGetsItsLanesBack` failed, so it was not kept.
Repeating one message 1 throughout, ever more rarely, was not tried: a paused sender would still answer that one.

**A third fix.** Those ideas looked at the wrong end. The sender has data and is already dialling, and lacks only an address. The receiver's tests bring one, under the index of the tunnel that has ended.
So a host remembers whose each ended tunnel was (`mesh/dial/departed.go`), and sends a waiting message 1 to the source of such a datagram.
It tells a stranger nothing, as `send_recv_error: never` intends: only someone who saw the tunnel knows the index. The test passes on 20 seeds.
A first version kept the last 4,096 for ever, against promise 5, and `TestTenThousandCyclesLeaveNothing` found 344 kB. A second kept it for a minute after a failed handshake, which `TestNoOrphansHoweverATunnelEnds` caught. An entry now goes within 10 s of the last handshake, so a stream that pauses for seconds in the outage may lose it.

**Tests.** `TestReceiverBehindARestartedNATGetsItsStreamBack` failed before with outages of 3, 8 and 12 s; that of 60 s was added with the fix, and those of 150 and 300 s failed before the second. The script passes as it is, with `--down 20`, and with `--down 3 --new-address`.
