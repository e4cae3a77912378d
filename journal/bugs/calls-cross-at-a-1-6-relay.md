# Open: two calls that cross at a Nebula 1.6.1 relay make no tunnel

**Found by** the `vrelays3` tester, a model. Promise N1. Nebulas alone do the same, and so does b7a7fb0.

**How it showed.** A Laneway and a Nebula of 1.9.5 to 1.11.1 called each other within a round trip, through a 1.6.1 relay. They had no tunnel in 35 s, and the Nebula logged `Existing relay mismatch`.

**Cause.** The first request makes an entry on each hop. The relay takes the second for a sign that they are stale, and makes them again with other indexes.
The Nebula has by then accepted its first index, and refuses any other for as long as it has that hop. It takes its way for made, so it does not ask again.

**An attempt.** All that we could do afterwards is to ask with a new index or on a new hop. A restart of our daemon does both, and there was still no tunnel 10 s later. A restart of the Nebula mended it at once.

**Why nothing else is left,** by reading both releases. Only a response from the relay changes that Nebula's index. The relay sends one when we answer with the index of our own entry,
which it tells us only when the Nebula asks or answers, and the Nebula does neither.

**Not built.** A host could put off its request while a lighthouse says that the peer seeks it. That would slow such first contacts through any Nebula relay of 1.9 or older, which we cannot tell apart, and requests could still cross.

**Test.** `TestCallsThatCrossAtTheOldestNebulaRelayMakeATunnel`, in `e2e`, is an expected failure. It showed the bug in five runs of five.
