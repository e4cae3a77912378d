# A backlog for a Nebula overflowed its pacer

**Found by** a tester, a model, with seed 917329 of `audit-chaos`, and traced by a developer, also a model.

**How it showed.** A sender that had been paused for 2.5 s lost 400 to 2,300 datagrams to a Nebula as `pacing`, though its usual rate was a twentieth of the pace.

**Cause.** The pacer's queue has room for 60 ms, or about 3,900 full datagrams. The device's backlog is read far faster than that pace, and was longer.

**Wrong guess:** that a move had held the backlog. With more room for moves alone the seed lost as much, and a log of the queue showed no move. But that was a bug too: a move by choice may hold data for half a second, in the same 60 ms of room.
A flow of 20,000 datagrams a second lost 2,100 in a wait of 300 ms.

**Fix.** A move may hold 240 ms of the pace. After a move, or a time in which the pacer was not used, the queue has room for as much as has built up, to the same bound. That room shrinks by one burst for each two that leave, so a flood is soon back to 60 ms.
The seed then dropped nothing as `pacing`, in two runs.

**Cost.** A flood that begins on an idle tunnel can delay that peer's other flows by up to 240 ms, for a third of a second.

**Tests.** `TestAPausedSendersBacklogIsPacedAndLosesNothing` and `TestAMoveHoldsMoreThanThePacingQueueAndLosesNothing` in `internal/plane`, and `TestAFloodSoonUsesUpTheRoomThatAPauseHasMade` in `internal/shape`.
