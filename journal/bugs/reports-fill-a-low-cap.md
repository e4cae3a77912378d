# A host's own reports filled a low rate cap

**Found by** the `packets` tester, a model. Script: `packets-reports-starve-a-cap`. Promise H12.

**How it showed.** Under a cap of 256 kbit/s, a host that received from three peers answered 0 of 20 pings, and still sent 292 kbit/s.

**Cause.** A report goes to each sending peer every 20 ms, about 100 kbit/s with eight lanes. Reports are charged but never wait, so the cap stayed a second in debt and its queue was never due.

**Fix.** What is queued keeps an eighth of the rate, however much else is charged. That ended the starvation, but the script still sent 295 kbit/s.
So a host whose cap is 0.8 s in debt now says in its Hello that it would skip reports. A sender that agrees waits 300 ms longer for each, and is then sent one in that time (`lanes/report_skip.go`).

**Failed attempt.** Sending fewer without telling the sender is worse, since it takes the path for dead, and each of its probes is answered. In simulation, with three senders:

| Reports left out for | Sender waits longer | Sent, kbit/s |
|---|---|---|
| No time | | 288 |
| 40, 100, 300 ms | No | 532, 401, 458 |
| 100, 300 ms | Yes | 108, 76 |

Longer waits do not bring six senders under a cap of 100 kbit/s. With 600 ms the host sent 136 kbit/s. With 1.5 s it sent 126, and flows stalled for 1.8 s on a dead path.

**Cost.** Two spare bits of the Hello, which earlier releases ignore. Flows to such a host leave a dead path later, though within 1.5 s in the test. That lasts until the tunnel ends or the cap's rate changes.

**The rest.** Answers to probe trains did not wait either, so a busy sender still drew 25 kbit/s, and six passed a cap of 100. The cap is now one reason for [a report delay](../busy-server.md), which replaces that file and
also spaces the sender's trains. Six senders draw 47 kbit/s. Enough senders still pass any cap, since each needs some answer within the 3 s of promise 4. A sender of da8302b is reported to every 20 ms.

**Tests.** `TestAHostUnderALowCapSendsWhileItReceives`, `TestFlowsToAHostThatSkipsReportsLoseNothingAndLeaveADeadPath` and `TestManySendersKeepAHostToItsLowCap`, in `internal/lanes`.
