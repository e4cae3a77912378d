# Lookups waited 10 s for a second lighthouse that was down

**Found by** a tester, a model. Script: `t-clients-dns-waits-for-a-dead-second-lighthouse`.

**How it showed.** With two lighthouses in `resolv.conf` and the second down, Go programs, `getent hosts` and `host` took 10 s, though the first answered at once. Nebula and 0.2.0 do the same.

**Cause.** No reply had the AA bit. An empty one, such as that for the AAAA of an IPv4 host, then looks like a lame referral, and the resolver asks its next server.

**Fix** (`dns/zone.go`). Replies are authoritative.

**Test.** `TestAnEmptyAnswerIsFinal`, with Go's resolver.
