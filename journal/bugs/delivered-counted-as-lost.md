# Delivered data counted as lost

**Found by** the `record2` tester, a model: `record2-delivered-counted-as-lost`. b7a7fb0 has it too.

**How it shows.** The way back is cut for 6 s, and the stream ends meanwhile. All 4,000 datagrams arrive, and both hosts count 1,095 as lost.

**Cause.** What no report has covered counts as lost once the search gives up, and the counter never falls.

**Tried.** Counting it only after a later report. The script then passed, but in simulation a cut of both ways counted none of 2,000 real losses, which is the commoner fault.

Then also counting it when the lane closes. Both cuts then counted 2,005, for 2,000 losses and for none. A trace showed why: in both, the lanes close with no further report, and the
sender's counts are the same. So no rule at the sender can mend it. The receiver would have to keep the counts of closed lanes and send them over the next tunnel, in a new message. That was not built.

**Fix.** The sender says that it does not know. Once a search has given up, nothing more counts as lost until a report comes. What no report has covered is the peer's `tx_unconfirmed`,
and joins the counter `tx_unconfirmed_packets` when its lane ends. That also takes in what was in flight as a lane or tunnel closed, which was in no count before.

**Cost.** What a long cut of both ways really lost is now unconfirmed too, where it was counted as lost by luck. Lost and unconfirmed together bound the true loss.

**Test.** `TestDataThatCouldNotBeReportedIsLostOnlyIfItWas`, in `internal/lanes`, has both cuts. It required the count of the second to be the true loss. For both it now requires that no more is lost than truly was, and that the two counts add up to what was sent in the cut.
