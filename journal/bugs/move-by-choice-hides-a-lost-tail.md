# A move by choice hid the loss of a flow's last segment

**Found by** a link test that stalled TCP for 3.2 s, once in 36 runs (K15; see [full queues](../full-queues.md#left)).

**Cause.** A move starts a new leg, and nothing waits for a report of the old one's end. If its path had just died and the flow had nothing more to send, no timeout ran, and TCP waited for its own.

**Fix.** A move by choice with data outstanding marks the old leg's tails. A timeout later, they are repeated if the peer's count has fallen further short.

**Not kept.** Repeating them after every move is simpler, but each needless copy counts as a `replay` drop on a healthy path.

**Cost.** None where nothing is lost.

**Test.** `TestSegmentLostJustBeforeAMoveByChoiceIsRepeated` loses a SYN just before a rekey, and failed on 10 seeds of 10. Its other case holds that nothing is repeated otherwise.
