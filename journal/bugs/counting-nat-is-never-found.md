# A scan missed a NAT that had counted on

**Found by** the `nat` tester, a model: `nat-counting-nat-is-never-found`.

**How it showed.** Once other programs had opened 1,500 sessions behind a NAT that counts its ports upward, the pair got no tunnel. With a relay, 200 kept it from going direct.

**Cause.** The scan was centred on the port of the lighthouse's session, which is as old as the daemon.

**Fix** (`rendezvous/counting.go`). Before it asks for a scan, the host sends its lighthouse a new step, *show*, from two unused ports. If those come out close together, the lighthouse passes on the newer.
The scanning host may be a 0.2.0. A lighthouse of 0.2.0 ignores the step.

**Not chosen.** Plain probes, as the report suggested. The lighthouse would learn them as paths, and in time they would push out the spare paths by which it reaches the host.

**A wrong first version** showed ports before every answer, even to a caller with no NAT. That took a busy client to 55 sessions, where 53 are promised.

**Cost.** Two sessions for each lighthouse, at most once in 10 s, and 60 ms before such a call.

**Test.** `TestScanFindsANATThatHasCountedOn`.
