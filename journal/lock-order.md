# The data path's lock order

**Problem.** `plane` has about twenty kinds of lock, and its comment ordered seven, from memory.

**How it was checked.** Reading finds the pairs within one function, and misses those across a callback. So [a script](../experiments/lock-order/run) runs tests on a copy of the tree
whose mutexes log what their goroutine already holds. It was run on `plane`'s tests, and on the simulations of relays, caps, streams, upgrades and Nebula peers. It sees only what tests do, and only kinds of lock.
`plane`'s own test network delivers inside `Send`, which adds false pairs from a sender's locks to a receiver's. The order is now in the package's comment.

**It found a deadlock**, which nobody had seen happen:

| Thread | Holds | Waits for |
|---|---|---|
| A worker that sends to a Nebula through a Laneway relay, and looks up its channel's hop | That Nebula's pacer, or the entry's handoff | The directory |
| The control goroutine, as that Nebula's primary changes. Or a worker at its gate | The directory | That pacer, or that handoff |

Moving the pacer's migration out of the directory's lock would have left the gate's case, and let data reach the pacer ahead of it.
Instead a peer's primary is an atomic pointer, so framing never takes the directory. `TestAChannelFindsItsHopWhileTheDirectoryIsLocked` failed before.
