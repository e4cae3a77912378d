# An upgrade behind a full rate cap reordered fragments

**Found by** the `v3` tester, a model. Script: `v3-capped-upgrade-reorders-fragments`.

**How it showed.** Ten upgrades of a capped sender put 30 to 104 fragments out of order. It began when [a cap's queue was handed over](cap-sends-past-a-shut-gate.md).

**Cause.** Toward a Laneway, a cap served and dropped single fragments. So its queue could hold later fragments without their first. The successor found no ports for those, and sent them as another flow.
A gate that was partly released had the same fault.

**Fix.** A cap keeps a datagram together for every peer, as it did for a Nebula. Of one that is too long for that, the rest follows its first out of the cap, or is dropped if the first was.
The successor also looks a waiting fragment up among the datagrams that it has inherited.

**First attempt.** Without whole datagrams, 1 and 4 packets were still out of order in two runs of three. By reading, a fragment whose first the cap had dropped passed those that the receiver was gathering.

**Cost.** A datagram takes one turn, of up to 50 ms at the cap's rate, and other flows wait for it. The rest of a longer one leaves even if its gate has shut.

**Left.** A cap can still drop part of such a longer datagram, or of an IPv6 one that two batches divide. With datagrams of 20,000 bytes the script still had 73 packets out of order, in one run.
That size was not run on 74acca17, so it may be a regression.
It was blamed on that split, wrongly: 50 ms at the script's 10 Mbit/s is 62 kB. Three small tests of a full cap, with no upgrade, showed nothing. So it is not traced, and has no test.

**Tests.** `TestWaitingFragmentsKeepTheirOrderThroughAnUpgrade` and `TestAFullCapDropsWholeDatagrams`, in `internal/plane`.
