# A flow that left its stream overtook it, and the receiver dropped the rest

**Found by** the `heavy`, `windows` and `audit` testers, all models. A regression from da8302b, which has no streams.

| Script | Why the stream ended | Dropped as `late` | After |
|---|---|---|---|
| `heavy-many-downloads-drop-late` | Memory, with 200 downloads on a clean LAN | 12,306 | 0 |
| `windows-paused-receiver-drops-late` | TCP's second timeout | 917 | 0 |
| `windows-switched-off-drops-stripe` | A reload | 1,829 | 0 |
| `audit-upgrade-loses-a-striped-flight` | An upgrade | 103 | 0 |

**Cause.** The next generation asked for no wait.

**Fix.** [One rule for every change of generation](../ending-a-stream.md), where the options and the cost are too.

**Wrong guess.** That a stream which is given up can go on with no wait whenever its flow keeps its lane. After two timeouts the flow has turned light, and is sent to the base. That is how it came to be in another socket.

**Tests.** `TestAFlowWaitsForAllLanesOfTheStreamThatItLeaves`, `TestAStreamThatEndsByChoiceIsStillRepaired` and `TestAFlowWaitsForAnAbandonedStreamThatIsInTheReceiversSocket`, in `internal/plane`.
