# A TXT query from another host got NXDOMAIN

**Found by** the `peers` tester, a model, beside Nebula 1.11.1. It has no script. Promise N11.

**How it showed.** Another host's TXT query for an address got NXDOMAIN, where Nebula gives an empty answer.

**Cause.** A query that was not allowed was treated as one that found nothing.

**Fix.** It gets an empty answer whatever the name, so it still cannot show which addresses are in use. **Test:** `TestAStrangersTXTQueryGetsAnEmptyAnswer`.

**A second difference stays.** Nebula passes the certificate's JSON through a zone file parser, which splits it at each quote and drops the quotes. Laneway's strings
join to valid JSON, and both of its releases answer so. Copying Nebula would break whatever reads that, so the table of differences lists it.
