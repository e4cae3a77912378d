# Each stray source port drew trials for good

No release has it. It came with [marks from nftables](mark-from-nftables.md).

**Found by** the `vhost2` tester, a model: `vhost2-strays-draw-trials-for-good`.

**How it showed.** An exit node's client got one stale datagram from each of 100 ports. After 80 s it still sent that address 300 trials a second.

**Cause.** Every answer of the kernel's is checked each second, and a trial's check sends it again. Old answers were shed only once 1,024 more had gathered.

**Fix.** A trial counts as 32 answers, so such a heap goes within about a minute. The script now finds 3 a second, as its control does.

**Test.** `TestAFewStraysTrialsAreShedThoughTheirLookUpsAreNot`.
