# A move by choice took a relay or a direct path that loses packets

**Found by** the `nat` tester, a model: `nat-move-to-untested-relay-loses`. Promise 2.

**How it showed.** A pair left a sound relay for a nearer one, or a direct path, that was narrow, and lost 0.3 to 0.5 s of its long datagrams. It also moved to a relay that lost 2%, and stayed.

**Cause.** One short test vouched for the new way.

**Fix.** A tunnel that leaves its relay slices its packets to the least size, until a search has measured the new way (`pathMTU.unmeasured`).
A relay that wins a race must then lose no more than the present one, in two trains of 64 tests.

**Not chosen.** Padding the tests, as the report suggested. A pair would then never take a narrow direct path, which the lanes can fit. A test's length is also its label.

**A wrong first version** believed any search whose longest probe was answered, and still lost six packets. A hop passes a frame that is too long for it in pieces, and so can lose a shorter one. All the shorter probes must now be answered too.

**Cost.** For a round trip or a few, and at most 5 s, a full packet takes three datagrams.

**What is left.** A relay that loses 2% on each hop passes one comparison in 200, and loss alone makes no pair leave a relay. A direct path is taken whatever it loses.

**Test.** `TestMoveFromARelayByChoiceLosesNothing`.
