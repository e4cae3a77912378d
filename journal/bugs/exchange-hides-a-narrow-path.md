# Long replies to rare requests were lost for good on a narrow path

**Found by** a tester (a model): `ledger-long-replies-lost-on-narrow-path`.

**How it showed.** A host polled a UDP service once a second, with 1,200 bytes in each reply, over a path MTU of 1,200. None of 30 was answered, and `status` showed no problem.

**Cause.** On a quiet base one datagram each way needs no report, so the server presumed that its reply had arrived. Only an *urgent* probe undid that. The client's probes were small and answered at once, so they never became urgent.

**Fix.** Any probe of a search shows that its sender lacks a report, and so has seen no exchange. What was presumed is then awaited again, and its loss leads to a full-size probe.

**Not built.** Settling only short datagrams costs a report for every long one, and an older peer, which would not send it, a search each time. Nor would it cover other reasons for which data is lost and probes are not.

**Cost.** One more round of probes when an exchange loses a datagram.

**Test.** `TestLongRepliesToRareRequestsFitANarrowPath` lost 20 of 20 replies before.
