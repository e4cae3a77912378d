# A receiver dropped the tunnel of a paused sender

**Found by** a tester (a model) that was given the fix for [light traffic into a NAT](light-traffic-into-a-nat.md), which caused it: `verify4-receiver-drops-tunnel-of-paused-sender`. No release has it.

**How it showed.** A server streamed one way to a client behind a NAT, and was stopped or cut off for 38 s. The stream never came back. With no NAT, a pause of 14 s lost all that had queued.

**Cause.** The receiver probes when a stream stops, to open other paths in its NAT. When nothing answered, it removed the tunnel as a sender would. But a sender calls again, and a receiver
has no reason to. Its punches ended with the tunnel, and the NAT forgot the only way in. The earlier journal entry even listed the removal as a cost, without seeing what followed.

**Fix.** A search that began with no data outstanding opens paths and gives up, and does not make the tunnel suspect (`listening` in `lanes/shelter.go`). The periodic check, which tests a tunnel that has spoken and not been answered, passes over those probes too.
Data or any other message that leaves afterwards counts as before.

**Cost.** That removal was also what ended the lanes of a killed sender (`lanes-dead-sender-keeps-lanes-open`). So a tunnel with open lanes is still tested, but after 30 s of silence, and only without `punchy.punch`.
A host that punches keeps such lanes, idle, until it next sends or the peer returns. Closing them alone was considered and not tried: a responder has no message that says so, and a sender that was only paused would go on using them.

**Tests.** `TestReceiverKeepsTheTunnelOfAPausedSender` failed before. `TestLanesOfAKilledSenderEnd` holds the earlier fix, and `TestLanesOfAKilledSenderEndAtAHostThatPunches` shows what is left.
The script passes as it is, and with `--cut`, `--lighthouse` and `--no-nat --pause 14`.
