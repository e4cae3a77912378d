# A renewal put a tunnel with Nebula back on a path that it had left

**Found by** the `vsteady` tester, a model, by reading. `leads-renewal-returns-to-bad-path` shows it. Promises N7, O13.

**How it showed.** A tunnel had left the listen port, whose path dropped long packets. When Nebula 1.11.1 renewed, it lost 1.3 s of our data, or 0.5 s of Nebula's if the fault was on the way back.

**Cause.** Nebula calls the listen port, and its short handshake passes there. The new tunnel took that path. Whichever end renewed, its monitor also began with no hold-down.

**Fix.** A new primary takes over the hold-down. While that lasts, and the old tunnel is in use and answered, a new one that arrives at the listen port between the same addresses begins on the old one's path.
The script then lost nothing with 1.9.5 or 1.11.1, whichever end renewed. Nor did a relay's hop, which had lost 1.3 s in one run of six.

**Test.** `TestRenewalLeavesANebulaOffItsBadPath`, in `internal/sim`, failed for both ends before.
`TestNewHopToNebulaDoesNotOvertakeTheOld` relied on the bug to put two hops on different paths. It now uses a dead path, which is not held down. Its checks are the same, and it fails without the drain.
