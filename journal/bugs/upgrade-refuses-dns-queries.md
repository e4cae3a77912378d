# A lighthouse refused DNS queries during an upgrade

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** the `peers2` tester, a model: `peers2-lighthouse-dns`. Promise O14. b7a7fb0 has it too.

**How it showed.** Over four upgrades, 10 queries were refused and 3 went unanswered. With the fix, 3,825 of 3,825 were answered.

**Cause.** The old process closed its socket, and the successor bound another once traffic had resumed.

**Fix.** The socket goes with the state, so queries wait in it. The old process takes it back if the upgrade fails before "go". A successor with another `lighthouse.dns` closes it.

**Rejected.** Passing it at the exec, as the control socket is. After a rollback, an earlier release would hold it unawares, and could never bind the port.
The kernel closes a descriptor in a message that the reader does not ask for.

**Left.** An earlier release neither gives nor takes the socket, so an upgrade from or to one still has the gap, of some milliseconds. So has one whose successor dies after "go".
The metrics listener is still closed and opened again.

**Tests.** `TestAQueryWaitsForTheSuccessor` and `TestAnInheritedSocketMakesWayForANewAddress`, in `internal/dns`, and `TestUpgradeKeepsNamesAndInstallsOnlyNewRoutes`.
`LighthouseAnswersEveryQueryInAnUpgradeFromAReleaseAndBack` (a test that went with [the older builds](../older-builds.md)), with a real b7a7fb0, is an expected failure.
