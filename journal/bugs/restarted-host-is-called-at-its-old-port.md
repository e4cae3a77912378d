# A host that came back elsewhere was called at its old address

**Found by** the `t1` tester, a model: `t1-restarted-host-is-called-at-its-old-port`.

**How it showed.** A host with `listen.port: 0` was stopped for a second. A Laneway sender resumed 4.4 s after its return, and a Nebula in 0.5 s.

**Cause.** A dial that had an address asked the lighthouses only at its first and fifth attempts.

**Fix.** A dial for data asks at each later one too, unless the peer may be swamped.

**Cost.** Five more queries for a dial that times out, paid from the probe budget.

**Test.** `TestHostThatReturnsElsewhereIsSoonFound`.
