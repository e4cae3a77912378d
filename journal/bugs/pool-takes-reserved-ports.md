# The pool took ports that the host had reserved

**How it showed.** `net.ipv4.ip_local_reserved_ports` keeps ports free for services that start later. The pool could bind one, and such a service then could not.

**Cause.** The kernel applies that list only when it chooses a port itself. The pool names its own, so that they are the same after a restart.

**Fix.** The pool reads the list at the start, and passes over those ports as it does busy ones. The others stay the same.
It does not do so within `lanes.ports`: an operator who gives the daemon a range may well reserve that range for it.

**A regression,** found by a tester that is a model. With every port from 10000 reserved, the daemon did not start, and said only "no free port". It now warns, and takes reserved ports as da8302b did:
`TestAHostThatReservesEveryPortStillHasAPool`. Running with no pool was not tried, as it would cost the host its lanes and its failover.

**What is left.** A port that is reserved later is given up only at a restart.

**Test.** `TestThePoolLeavesReservedPortsAloneUnlessItIsGivenThem`.
