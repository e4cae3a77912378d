# Partly open: paths that died just after a slow handshake were left late

> **Open: flows take over 3 s to resume.** With a Nebula, failover past many dead paths is slow after a slow handshake.

**Found by** an earlier closing check (K18), which narrowed the promise.

**Cause.** A peer that kept a handshake waiting is taken to be busy for up to 5 s. For all that time a search tried one or two ports every 700 ms, which cannot pass seven dead paths of eight.

**Fix.** Toward a Laneway peer only the first two rounds are spared, and they are 350 ms apart. The rest are those that any paused peer is sent.

| Rounds spared | Over 3 s, of 300 seeds with seven paths dead | Lane control that a slow hub hears from 300 callers |
|---|---|---|
| All | 154 | 2,528 |
| Three | 41 | 2,528 |
| Two | 5 | 2,533 |
| Two, 350 ms apart | 1 | 2,533 |

**Cost.** A busy peer that is silent on every path for over 0.4 s is sent up to 36 more probes by each caller.

**Test.** `TestPathsThatDieJustAfterASlowHandshakeAreLeft`.

**Toward Nebula** the same rule gained nothing, as its tests are also 700 ms apart while it is busy. But a test waits in one queue with Nebula's handshakes, so each reply now cuts the busy time to four times its own round trip.

| Of 40 seeds, after a handshake of 1.3 s | Before | After |
|---|---|---|
| Four paths dead, stalled for over 1.5 s | 37 | 0 |
| Seven dead, over 3 s | 35 | 2 |

A slow simulated hub hears 1,270 tests from 300 callers, where it heard 940, and they meet as soon. `TestPathsThatDieJustAfterNebulasSlowHandshakeAreLeft` holds the first row.

**What is left.** Paths that die before Nebula has answered a test promptly. With seven dead from the handshake's end, 33 seeds of 40 take over 3 s. Nothing then tells them from a hub that is still busy.
`TestPathsThatDieBeforeASlowNebulaAnswersATestAreLeft` shows it, as an expected failure.

Both the busy time and the handshake's round trip hold the search back. None of these attempts was kept.

| Attempt | Over 3 s, of 40 seeds | Tests and probes that the slow hub hears |
|---|---|---|
| None | 33 | 1,889 |
| Start from a round trip of at most 100 ms | 31 | 1,835 |
| End the busy time at 20 datagrams a second | 33 | 1,889 |
| That, and then guess 100 ms | 20 | 1,889 |
| Start from 100 ms, with no busy time | 3 | 2,415 |

The last mends a rare coincidence by adding 28% to [the load on every slow hub](callers-and-slow-hubs.md), which is the commoner bug.

## Fixed for a few dead paths

Those attempts looked only at seven dead paths. One dead path also missed the 3 s, in 14 seeds of 100, as the old path was given 2.1 s more after another had answered in 1 ms.
A prompt answer elsewhere now replaces a guessed round trip and ends the busy time (`discountDelay`), and the guess is at most 350 ms. A slow hub hears no more than before.

| Dead paths of eight | 1 | 4 | 7 |
|---|---|---|---|
| Over 3 s, of 100 seeds | 14 | 48 | 86 |
| Now | 0 | 7 | 78 |

`TestOnePathThatDiesBeforeASlowNebulaAnswersATestIsLeft` holds it. The cure with no busy time was again not kept: its 28% is more than `TestSlowNebulaHubIsSentFewTests` allows.
