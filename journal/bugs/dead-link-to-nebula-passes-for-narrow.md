# A dead link to a Nebula passed for narrow, and was not used again for five minutes

**Found by** a developer (a model), who ran `TestALinkComesAndGoes/to_Nebula/silent` on starved cores. It stayed on its backup in about 1 run of 200.

**How it showed.** The log said that the path had stopped answering. Yet the path was held down for five minutes, and no other port of its link was tried, which only the fault `Narrow` does.

**Cause.** Four gaps in Nebula's counter, with no full-size datagram between them, make the way back narrow. One reading counts for three at most.
A search's test draws the Nebula to the backup before the tunnel moves, and the first datagram there shows all that the dead link has lost. TCP has stalled by then, so nothing of full size clears the count.
A reading at that moment gave three, and one datagram lost by chance just before the outage gave the fourth. The move was logged as for silence, but the peer's record took the path's own fault.

**Fix.** A reading that overlaps a silence adds no evidence of a narrow path, and gives no verdict. Tests are short, so what silences them takes datagrams of every length.

**Test.** `TestADeadLinkIsNotHeldDownAsNarrow` failed in 13 of its 45 cases before. With 1% of random loss on every way back, the same rig stayed on the backup in 61 of 720 outages before, and in none after.

**Wrong guesses.** 9949527c and 28a51e01 were suspected, as they had just changed that code. The test fails on 0.2.0 too.
Its first form sent only short datagrams to the Nebula, and passed without the fix.

**Not shown.** The one trace has the hold-down, but not the readings that led to it. That this cause is the trace's is inferred.

## The fix hid a path that came back narrow

**Found by** a tester, a model, before any release: `t-record-blip-hides-nebulas-narrow-path`.

**How it showed.** A link was out for 0.4 s, and then the Nebula's path dropped long datagrams. Its transfer stalled for 13 to 27 s, against under 2 s before.

**Cause.** The transfer's lost flight had been three of the four gaps. Without it, each had to be one of TCP's retries.

**Fix.** If long datagrams came lately, an outage's gaps leave the way back one short of narrow, whatever was counted before. They still give no verdict. The script's eight transfers then resumed within 2.9 s, and seven within 1.7 s.

**Cost.** A datagram that is lost by chance between an outage and the next long one moves the tunnel to another port, as in 0.2.0.

**Test.** `TestPathThatComesBackNarrowFromAnOutageIsLeftAtTheNextRetry`.
