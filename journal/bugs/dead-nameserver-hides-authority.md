# One dead nameserver hid the authority

**Found by** a tester, which is a model. Scripts: `t3-dead-nameserver-hides-authority`.

**How it showed.** A lookup took 5 s, and the host never connected again. Its certificate ran out, and `join` failed.

**Cause.** The lookup and the connection had 2.5 s together.

**Fix.** The name is looked up first, and each of its addresses then has 2.5 s, within 14 s in all.

**Tried or considered.** A longer limit for both would slow the escape from a dead path. The price of this way is that the addresses of one name are tried in turn, and no longer raced by family.

**Test.** `TestASlowLookupLeavesTimeToConnect`.
