# Paths that died just after a slow handshake were left late

**Found by** an earlier closing check, which narrowed the promise.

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

**What is left.** That 1 of 300, which is what any search misses. Toward Nebula the rule is unchanged: its searches are three times as wide, and a slow Nebula hub already hears too much.

Toward Nebula, after a handshake of 1.3 s and with 25 datagrams a second, 1, 14 and 36 of 40 seeds took over 3 s with one, four and seven paths dead. No fix was tried there.
`TestPathsThatDieJustAfterNebulasSlowHandshakeAreLeft` shows it, as an expected failure.
