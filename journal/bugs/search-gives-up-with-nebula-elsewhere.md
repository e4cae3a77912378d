# A search that gave up left Nebula at another port

**Found by** a model's [review](../checks/review-crowds-and-fabrics.md) (K11). A tester did not repeat it in nine tries on the real programs.

**How it showed.** In `compat`'s rig, with recv_errors off and every way back dead, Nebula was still sending to a pool port a minute after the data had ended. If that port's path stays dead or is filtered, Nebula is not heard until we next send.

**Cause.** Such a search probes with tests, and each that arrives draws Nebula to its port. A round tries the path in use first, so the last test is always on another.

**Fix.** After giving up, one more test leaves on the path in use. It waits out the 2 s in which Nebula refuses to return to its previous address, and no reply is awaited, as silence would begin the search again.

**Cost.** One datagram. If that is lost too, Nebula stays where it is.

**Test.** `TestSearchThatGivesUpBringsThePeerBack` failed before. Its Nebula is a model, and the fix has not been run against a real one.
