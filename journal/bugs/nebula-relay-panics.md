# A Nebula 1.9.5 relay panicked at a renewal

**Found by** the `peers` tester, a model. Script: `peers-crashes-old-nebula-relay`, also with `--end-renews` and `--outage`. Promises N1, B3.

**How it showed.** A Laneway host had an idle relayed tunnel to a host that was off. About 5 s after its hop to the relay was replaced, the
relay exited with `As4 called on IP zero value`. A fleet of Nebulas did not set it off.

**Cause.** When Nebula 1.9.5 checks a replaced tunnel that has had traffic, it looks up each of its entries on the new one. It has no case for
an entry whose far host has yet to answer, and goes on with a zero address. We asked on the new hop at once for every far host, and kept
the old hop open for 5 s or more. 1.10.3 has the missing case, and 1.6.1 keeps no replaced tunnel.

**First fix.** Each request to a Nebula that may be 1.9 or older follows two closes of each of its older tunnels. A close is not acknowledged,
so they are repeated with every request while we hold that tunnel. Later releases are known by a version 2 certificate, or by naming the version in their handshake, which
an upgrade forgets. Our relayed tunnels go to the new entry when it is granted, or else when the old hop ends.

An end host has the same code. There the bad state needs its relayed tunnel to end while both hops have the entry. As a relay we cannot close
first: between the close and our request Nebula would find no way, and it then strikes the relay off that tunnel for good. So we ask first, and close
the old hop 250 ms after the last entry has moved, where it took 5 s or more. That narrows the window, which Nebula relays leave open for longer.

**Not enough.** Asking only for the entries in use: a busy far host can be slow or die, and even a prompt one leaves a round trip in which the check may fall.

**Cost.** With such a relay, frames from the far host are lost for one round trip between the two. That is 35 datagrams at 500 a second and 30 ms a hop.
A fleet of 1.9.5 loses none when its relay renews, and 66 when an end does.

**Two cases were left.** A host that crashed and was back within 5 s could not close its old hop, as a Nebula cannot. And the `clients3` tester, a model, saw the panic once when all three hosts renewed under 25% loss.
The relay logged our request, but neither close before it. Dropping the first closes at the relay repeated that.

**Fix.** A request waits until [the close is confirmed, and a close outlives a crash](../confirmed-closes.md). That adds a round trip to the loss above.

**Tests.** `TestNebulaRelayOutlivesARenewalWhileAFarHostIsDown`, `TestNebulaRelayOutlivesARenewalWhoseFirstClosesAreLost` and `TestNebulaRelayOutlivesACrashWhileAFarHostIsDown`, in `e2e`. The relay panicked in the last two.

**A third case.** A tester, a model, lost all that a restarted host sent for a second (`v-relay-call-after-a-crash-panics-a-1-9-relay`). With no request waiting, four unanswered rounds counted as a close that had arrived, and the next request made the relay panic.
0.2.0 has that too, but only if a program then sends. Since f8fe2e11 the daemon calls its relayed Nebulas unasked, and it showed in 15 runs of 15.
Such a close now stays due for its 20 s, with nothing more sent unless a request comes, which then waits for proof: `TestNoRequestPassesACloseThatAnOutageTook`.
