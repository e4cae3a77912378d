# An upgrade behind a full rate cap reordered fragments

**Found by** the `v3` tester, a model. Script: `v3-capped-upgrade-reorders-fragments`.

**How it showed.** Ten upgrades of a capped sender put 30 to 104 fragments out of order. It began when [a cap's queue was handed over](cap-sends-past-a-shut-gate.md).

**Cause.** Toward a Laneway, a cap served and dropped single fragments. So its queue could hold later fragments without their first. The successor found no ports for those, and sent them as another flow.
A gate that was partly released had the same fault.

**Fix.** A cap keeps a datagram together for every peer, as it did for a Nebula. Of one that is too long for that, the rest follows its first out of the cap, or is dropped if the first was.
The successor also looks a waiting fragment up among the datagrams that it has inherited.

**First attempt.** Without whole datagrams, 1 and 4 packets were still out of order in two runs of three. By reading, a fragment whose first the cap had dropped passed those that the receiver was gathering.

**Cost.** A datagram takes one turn, of up to 50 ms at the cap's rate, and other flows wait for it. The rest of a longer one leaves even if its gate has shut.

**Tests.** `TestWaitingFragmentsKeepTheirOrderThroughAnUpgrade` and `TestAFullCapDropsWholeDatagrams`, in `internal/plane`.

## Longer datagrams

With datagrams of 20,000 bytes the script still had 73 packets out of order. A split in the cap was suspected, and wrongly cleared, since 50 ms at its 10 Mbit/s is 62 kB.

**Repeated** on real daemons, with ten upgrades in each run. Eight such flows at 10 Mbit/s had 5 out of order, 0.5 s after an upgrade. Three at 2 Mbit/s had 36, the first before any upgrade. One or three at 10 Mbit/s had none.
The `t-core` tester, a model, found it too with no upgrade (`t-core-cap-splits-datagrams-and-reorders`). 74acca17 passes that script, so it was a regression.

**Cause.** A datagram took several turns of the cap, which dropped the first and sent the rest. The receiver had lost nothing, so it delivered those at once, ahead of an earlier datagram's that it was still gathering.
At 2 Mbit/s the length divides it. After an upgrade, by reading, the gate does, as it releases a few packets at a time.

**Fix.** The sender notes when a first fragment leaves. A later one whose turn comes before that is dropped, whatever took the first: a cap, a full gate, the firewall or the MTU. The note is handed over.

**Wrong guess.** That the device's queue overflowed in the pause. It dropped nothing, even at 16,000 fragments a second.

**Test.** `TestNoFragmentOutlivesAFirstThatACapHasDropped`, in `internal/plane`.
