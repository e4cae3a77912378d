# Partly open: a lightly used tunnel never left a path that dropped Nebula's long packets

**Found by** a tester (a model): `ledger-nebulas-long-replies-stay-on-narrow-path`.

**How it showed.** A host polled a Nebula once a second. Once the way back dropped what was over 1,200 bytes, no reply came for all 40 s of the fault.

**Cause.** Only gaps in Nebula's counter show that. The first one counted only among several, or within a second of a long datagram. One lost datagram a second is neither.

**Fix.** A gap also counts if none of the peer's data came in that reading. Four in a row, each within 2 s of the last, are still needed, and a spare must then answer 37 probes.

**Cost.** A path that loses four such replies in a row by chance is left too.

**Test.** `TestNebulasRareLongRepliesLeaveANarrowPath` lost 20 of 20 replies before.

**Still open.** At one reply a second the evidence takes over 3 s to come, and replies that are over 2 s apart never add up to it. No fix was tried for that.
A real 1.11.1 had 16 of 20 long pings answered when they were a second apart, and none when they were 3 s apart, in one run each. `TestNebulasRarerLongRepliesLeaveANarrowPath` is an expected failure.
