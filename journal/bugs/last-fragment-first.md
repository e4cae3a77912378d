# Fragments that entered last first lost 95% of their datagrams

**Found by** reading (K4, "no failure seen"), and shown by the `packets` tester, a model. Script: `packets-k4-last-fragment-first`. Promise C3.

**How it showed.** A raw socket, standing for a gateway's LAN, sent two-fragment datagrams with random IDs, the later fragment first.
28,581 of 30,000 were lost. A third of the later fragments dropped as `late`, and their partners filled the kernel's reassembly memory.

**Cause.** A later fragment has no ports. Ahead of its first, the steering program sends it to a queue by an ID that may be stale. So the
portless "flow" lived in several queues at once, each with its own generation, and the receiver's guard refused all but the newest.

**Fix.** A later fragment of no known flow is in no order, so it passes the guard. The replay window still admits it only once. The receiver takes
a fragment to belong to a first one only if both have the same generation, and forgets an ID once all its bytes have come.

**Wrong guesses.**
- The generation test alone seemed enough against stale IDs. The new test, with 50 IDs, still lost 4 of 600: idle flows take the current
  generation, so two can share one. Forgetting complete datagrams mended that.
- The sender must not forget them too. A packet that a cap or pacer holds is looked up twice, and would change flow between the two.

**Test.** `TestFragmentsThatEnterLastFirstAllArrive` in `internal/plane`.
