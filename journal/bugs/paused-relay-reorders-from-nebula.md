# A paused relay's backlog was taken for Nebula's return to its old tunnel

**Found by** the `audit` tester, a model. Script: `audit-paused-relay-reorders-from-nebula`. A regression from da8302b.

**How it showed.** One of two relays paused for 3 s, and the pair made a tunnel through the other. When it woke, our host delivered 340 datagrams out of order, in three pauses.

**Cause.** A host with two addresses leaves a relayed Nebula's old tunnel open. Any data on that took the top rank, if it came over 1 s after the change.

**Fix.** By another way it now [needs the reply to a test](../proving-a-change-of-tunnel.md#from-a-nebula), where the attempt that failed and the cost are too. So does a replaced tunnel's first data. The script reorders nothing.

**Tests.** `TestAStalledWaysBacklogIsNotTakenForAReturn` and `TestAReturnByAnotherWayIsBelievedOnlyWhileItIsProved`, in `internal/plane`.
