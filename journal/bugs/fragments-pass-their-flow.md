# Fragments whose first was lost passed their flow

**Found by** the `audit` tester, a model. Script: `audit-fragments-pass-their-flow`.

**How it showed.** Under 2% loss, 202 packets left the device out of order. No program saw it, as those datagrams were never whole.

**Cause.** A later fragment has no ports. If its first was unknown it was in no flow's order, and was delivered at once.

**Fix.** It is dropped as `lost_head` if its leg has just lost something, and the sender had its first. One that reached the sender ahead of its first is sent with generation 0, and is still delivered.
A first that comes late lengthens the leg's wait at gaps, or a path that swaps fragments would lose every such datagram.

**From a Nebula,** which the report had cleared, seed 9203 of `audit-chaos` then had 27 packets leave the device 0.9 s late, unseen by any program. Its path was narrow and stalled, so they are taken for such fragments.
One that is late in its tunnel's sequence, or comes on a replaced tunnel, is now dropped as `late`. That [went too far](nebulas-threads-lose-fragments.md), and was narrowed.

Seed 9206 then showed the reverse: a swapping path let a Nebula's second fragment pass its first, and both were delivered. Whatever comes late from a Nebula is now dropped if such a fragment has passed it.
Dropping the fragment instead, as from a Laneway, would lose sound datagrams: a Nebula's counter has gaps with no loss, and it does not mark a fragment that it read ahead of its first.

**Not taken.** To drop any such fragment after a gap. A gateway that is sent fragments last first would lose nearly all on a lossy path. That does happen from a sender of 0.2.0, which marks none.

**Cost.** The first datagram whose fragments a path swaps by more than its wait is lost. An older test required that one to be delivered out of order.
It is now `TestFragmentThatOvertakesItsFirstIsDroppedAfterAMove`.

**Tests.** `TestNothingFollowsANebulasFragmentThatHasPassedIt`, `TestANebulasLateFragmentIsDroppedThoughItsFirstIsUnknown`, `TestAFragmentWhoseFirstWasLostDoesNotPassItsFlow` and `TestAPathThatSwapsFragmentsLosesOnlyItsFirstDatagram`, in `internal/plane`.
