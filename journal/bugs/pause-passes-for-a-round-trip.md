# Partly open: Nebula's pause was taken for a round trip, and slowed the next failover

> **Open: flows take over 3 s to resume.** With a Nebula, failover past many dead paths is slow after a pause or a deep queue.

**Found by** chaos runs (K24; seeds 507957271 and 70916713). A model ran the second again: a path died a second after Nebula's pause of 3.2 s, and UDP stalled for the whole fault, 5.5 s.

**Cause.** The first tests of a pause wait in Nebula's socket, which then fills. Their replies read as a round trip of 3 s, and nothing newer corrects that if the path dies, or a full queue takes the next test.
The search then began after 2.1 s, and gave the old path another 2.1 s to answer. In traces with a real Nebula the verdict's hold-down of 2 s ran out first, so the search began again.

**Fix.** One sudden silence raises the round trip to 350 ms at most. A later test, or a second silence, is believed, so a real queue is still learnt.

| A path dies within a second of a pause's end | Before | After |
|---|---|---|
| Nebula 1.10.3: stalls over 3 s | 10 of 48 | 0 of 42, with the path dying in the first 0.2 s. The longest was 1.9 s |
| `TestPathThatDiesAsNebulaWakesIsLeft` | 50 of 60 fail | None |

**Failed attempts.**

- Ending the old path's wait at 1.5 s, ahead of the hold-down. 45 of a paused hub's 100 light callers then moved, where none may.
- Discounting the pause where the search uses tests. That hub then heard 50 datagrams from each caller, and may hear 40.
- Counting any new start of the search as a second silence. A late answer can restart it within the first.

## Fixed: a real queue

A round trip of 1 s made 63 failovers of 100 outlast 3 s, and one of 1.6 s all of them. Now a reply is awaited for 1.5 s at most, or a quarter more than the round trip. After 1.5 s of silence, a prompt answer on another path ends the wait for the old one (`discountDelay`).
The first attempt above failed because it went by time alone: a paused hub's other paths answer late too.
That left 5 of 100, whose trial had set its timer before the cut, and now reads it again. `TestPathToNebulaThatDiesWithADeepQueueIsLeft` holds it.
A first version moved saturated tunnels ten times a minute, as their own queue can drop every test for that long. So data that arrives keeps the wait.

**Cost.** A path whose queue passes no test for 1.5 s is left, and its stragglers are lost. One-way UDP that overfills a queue of 0.8 s now moves seven times a minute, where it moved once.
Neither sparing a load that fills its path nor waiting 2.2 s changed that, and each made some failovers late again.

**What is left.** Such a queue leaves little time to pass many dead paths, and a tunnel whose probes have never been answered is not helped.
`TestManyPathsToNebulaThatDieWithADeepQueueAreLeft` is an expected failure, and so is such a stall of under 5 s in `TestPromisesHoldInChaos`.
