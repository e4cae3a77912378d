# `status` blamed the present path for an ECN fault

**Found by** reading, in [a closing check](../closing-check-4.md).

**Cause.** A lane keeps a fault across moves for a minute, on purpose: see [ECN](../ecn.md). And a path that drops long datagrams, but answers short probes, fails validation as one that drops ECN does.
The line in `status` stated one cause, on the present path, as a fact.

**Fix.** Only the words. The line says that the fault was found on this path or an earlier one, and `unconfirmed` names long datagrams too.

**What is left.** Such a lane goes without ECN until a move a minute or more later. It loses no packet by that. To validate again sooner was measured before, and made transfers fail.

**Test.** `TestLaneThatHasLeftAFaultyPathTriesECNAgain`, an expected failure.
