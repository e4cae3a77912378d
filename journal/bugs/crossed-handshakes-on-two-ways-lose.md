# Open: handshakes that cross by two relays lose a Nebula's data for a round trip or more

> **Open: packets are reordered or lost.** If a Nebula renews just as we do, and the handshakes take two relays or paths, its packets can be dropped for one to three round trips.

**Found by** `audit-chaos --seed 77015 --older released`, run by a developer, a model. Promise C4.

**How it showed.** We and a relayed 1.9.5 renewed within 0.4 s, at a round trip of 580 ms. We dropped 4,171 of its packets as `no_epoch`, for 1.9 s.
With both ends renewing ten times in each run, it came back once in each of three runs with two relays, for 0.9 to 1.3 s. One run with one relay had none.

**Cause.** It is ours. We answer Nebula's call by one relay, and it answers ours by the other. Our answer reaches it last, so it sends on our tunnel briefly, and then on its own for good.
Here its tunnel is the older, and comes by another way than the top one's data. So `needsProof` takes its data for the backlog of a stalled way, and drops it until a test is answered.

That takes a round trip at best. In one trace a drain changed the test's label meanwhile, so that the first replies were ignored. The first run had no such trace.

[The other bug of a Nebula's tunnels](closed-tunnel-takes-the-top-rank.md) needs a return, or a path that reorders. This needs neither.

| Attempt | Outcome |
|---|---|
| Ask no proof of an older tunnel that has had no data | The loss goes, but a stalled way's backlog is delivered out of order: `TestAStalledWaysBacklogIsNotTakenForAReturn` fails. Order outranks loss |
| Hold the data until the test is answered | Rejected by reading. The reply proves nothing about what was sealed before it |
| Keep a test's label until its reply | Rejected by reading. The next drain takes that label, and could end on the wrong reply |

**Left to try.** Keep both handshakes on one relay, or put off our call while one that we have answered is unconfirmed.

**Test.** `TestCrossedHandshakesLoseNothing`, in `internal/plane`. By two ways it is an expected failure.
