# `status` blamed the present path for an ECN fault

**Found by** reading (K30), in [a closing check](../checks/closing-check-4.md).

**Cause.** A lane keeps a fault across moves for a minute, on purpose: see [ECN](../ecn.md). And a path that drops long datagrams, but answers short probes, fails validation as one that drops ECN does.
The line in `status` stated one cause, on the present path, as a fact.

**Fix.** The line says that the fault was found on this path or an earlier one, and `unconfirmed` names long datagrams too.
Those words alone left the lane without ECN until a later move. So a fault that a lane has taken to another path now ends with its minute, and the lane validates afresh.

**Kept on purpose.** `unconfirmed` still waits for a later move, unless the path was left as narrow. A box that drops ECN is often on every path, each try loses data there, and [that was measured](../ecn.md#validation) to cause the next move.

**Test.** `TestLaneThatHasLeftAFaultyPathTriesECNAgain`.
