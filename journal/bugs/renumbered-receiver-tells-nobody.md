# A stream between two NATs stopped when the receiver's took a new address

**Found by** the `record3` tester, a model: `record3-renumbered-nat-waits-for-report`. Promises B4, C6. b7a7fb0 has it too.

**How it showed.** A one-way stream stopped until the receiver's next report to its lighthouse: for 10 s, or 49 s with an interval of a minute. A TCP download stalled for 13 s.

**Cause,** which the tester found. The receiver missed the stream and probed the sender, whose NAT admits nothing from the new address. A receiver [does not suspect the tunnel](receiver-drops-a-paused-sender.md), so it sent its lighthouse nothing.

**Fix** (`announce` in `lanes/shelter.go`). Once its search is overdue, it asks the lighthouses for the sender, and again after 1 s, 2 s, 4 s and so on. They learn its address, and tell the sender to punch.
The stream now stops for 1.8 s. The download stalls for 3.2 s, which fits TCP's fourth retry, and was not traced.

**Cost.** A dozen queries in the first hour after a sender has died.

**Test.** `TestStreamBetweenTwoNATsFollowsTheReceiversNewAddress`, in `internal/sim`, stalled for over 10 s on every seed before.
