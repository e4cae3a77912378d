# Daemons that started together on a busy core exited at once

**Found by** a tester, a model, that kept no log. Another model repeated it: 67 of 300 daemons on one core exited with `control.socket: lock DIR: resource temporarily unavailable`, in one run of two.

**Cause.** Each daemon locked the sockets' whole directory while it bound its own, and gave up waiting after a few seconds. The holder got no CPU, since all the others were polling.

**Fix.** Binding takes a shared lock. Only the removal of a dead daemon's socket takes the exclusive one, so a crowd that was killed still takes turns.

**Rejected.** A lock for each socket would need files that nothing can safely remove.

**Test.** `TestADaemonThatStallsAsItBindsHoldsUpNoOther`.
