# Open: one of a crowd's transfers can stay on a lossy path for over 3 s

> **Open: flows take over 3 s to resume.** In a busy server's crowd, a transfer can stay on a path that loses 30% for over 3 s. It is repaired meanwhile, and does not stall.

**Cause.** A lane that sends [trains](../trains.md) tests its path only after a third lossy report, since one lost train is most of what it has lately sent. With no such wait, none of 24 seeds failed.

**How often.** `TestBusyServersClientsLeaveFaultyPaths` failed for this on 6 seeds of 60, and after the last changes to trunks on 1 of 30. There the transfer had stalled for 0.2 s.

**Tried.** `experiments/trains/second-lossy-report.patch` waits for only two reports, and took the 6 to 1. But with it a budget used only 77% of its trunk after rivals had left, where `TestABudgetHoldsItsOwnBesideTCPAndYieldsAfterwards` asks for 80. That was one seed, and was not traced.

**Test.** `TestEveryClientOfABusyServerLeavesALossyPathInTime`.
