# One gate, where a peer's packets wait unsealed

## The problem

A sealed packet belongs to one tunnel, and is lost with it. Seven open bugs had been put down to sealing for a tunnel that might be gone.
Two were plainly worse than Nebula. A sender that was paused for 13 s lost 261 datagrams of 330, where Nebulas lost 0 to 5.
A receiver that was paused for 7.5 s behind a Nebula relay cost us 570 of 950, and Nebulas none.

Three mechanisms each covered a part: a list for first contact, a rule that kept flows off the lanes for 2 s after a pause of 28 s, and 64 MiB of sealed frames at relay entries.

## The design

A packet meets its address's gate first, before its flow's pacer and any rate cap. The state is not stored. It is read from the primary tunnel and its path, so a new tunnel or a move opens the gate with no code to remember it.

| State | Lasts while | Bound in time |
|---|---|---|
| `gateNoTunnel` | There is no primary | The handshake's time-out |
| `gateRelayShut` | Our request has shut the entry at a Nebula relay | 1 s, renewed while the tunnel lives |
| `gateValidating` | The tunnel, or its relay's, has answered no test since it may have ended | 8 s |
| `gateOpen` | Otherwise. What has waited leaves first | 0.5 s |

- **Two things invalidate a tunnel.** One is 4 s in which this process read no batch and made no sweep. The other is a message 1 to a Nebula that may be 1.6, which ends its tunnel as it answers.
- **Validation is lazy.** The first packet asks for it, so an idle tunnel is sent nothing, and a hub that wakes tests only the peers that it has data for.
- **The test tells 1.6 from 1.9,** which their handshakes do not. It follows message 1, and Nebula reads in order. A 1.6 has then replied, and the new tunnel opens the gate. A 1.9, or one that refuses our certificate, answers the test.
  Either way data waits one round trip. A hold had been rejected twice before, as it would stall such a peer for the whole of each attempt.
- **An open gate does not exist.** A flow remembers the directory's version at which it last passed, which costs one comparison a packet. The search for pauses costs one load a batch.
  Eight transfers on four cores of a shared machine, in alternate runs, had 11.6, 14.6 and 14.3 Gbit/s before, and 13.3, 15.8 and 13.5 after.
- **Bytes.** All gates share 64 MiB. Each may hold 100 packets, and more while half is free. With no tunnel it holds 1,024.
- **Release.** 32 datagrams leave at once, and then 4 a millisecond, or as many as end it in 0.5 s. Each that joins earns 9/8 of a place. One thread releases, and TCP would keep a standing queue at a gate that was merely as fast as its sender.

## What was deleted, and what was not

First contact's list, its sender on the control goroutine and the rule for pauses are gone. A sender that was paused for 27 s now closes its own lanes, as its receiver may have done.

The relay entry lost its shared 64 MiB, its paced release and its rule for stale frames. **It still keeps up to 512 sealed frames.** The plan was to delete it whole, and reading showed why not.
The request must cut the stream exactly, and a packet that has just passed the gate on another thread would follow it. Handshakes and tests never meet the gate, and a lost drain test forces a move.

## Wrong guesses

| Guess | What showed it wrong |
|---|---|
| Pauses can be sought from the first sweep on | That is 2 s after the start. A real daemon that was paused sooner lost 280 of 309 |
| A test with no label is ours | By reading, the search for a path sends those too. It now borrows the label that the next drain will not use |
| Any reply to our test will do | A direct copy of message 1 was lost, the test went by the relay, and a second copy followed it. The paused 1.6.1 answered the test and then ended the tunnel: 32 to 40 lost of 450. Replies to tests from before the last copy are now counted off |
| Nebula's 100 packets are enough with no tunnel | A relay's close can be read before the device's backlog. In simulation a pause of 40 s lost 100 of 266 |

## Three regressions

A model that wrote none of the gate found them in simulation, by running the same stories at da8302b. Their tests are in `internal/sim/gate_stalls_test.go`, and each failed before.

| Story | da8302b | With the gate | Cause and fix | Now |
|---|---|---|---|---|
| We pause for 30 s. Minutes later the peer streams to us, and we send one packet | Nothing lost | A round trip of the stream lost | Validation is lazy, and closed the lanes however old the pause. They now stay if the peer has sent data | Nothing lost |
| We pause, and later speak first with seven paths of eight dead. Median of 500 | 0.41 s | 1.29 s | Data that waits began no search, and then waited for a test whose gap had doubled three times. The first unanswered test now begins one, and the gap doubles at every fourth | 0.75 s, and 0.57 s with [the echo fix](bugs/echoes-take-dead-paths.md) |
| A Nebula of 1.9 or older answers no renewal, at a round trip of 600 ms | No stall | 4.8 s | Each copy of message 1 made the last test stale. The wait now ends 1 s after the first reply | 1.6 s |

The last still stalls for 0.5 s at a round trip of 150 ms, and 1.2 s at 300 ms, at each attempt. It loses nothing.
**A wrong guess** at the second was that the search gave up because no data had left. Counting gated data as sent changed no figure.

## Not chosen

- **Holding data whenever a tunnel is silent.** Often only the way back is dead, and data that would have arrived would wait.
- **Longer timers at the peer.** That [only moved the limit](bugs/paused-sender-loses-backlog.md).

## Left

All of these are by reading.

- A thread that is stopped in the middle of a batch seals the rest of it, up to 256 packets, unless another thread notices the pause first.
- What is already in a flow's pacer or a direct Nebula's pacer leaves though the gate has shut. [A rate cap's no longer does](bugs/cap-sends-past-a-shut-gate.md).
- A peer whose timers give a tunnel up in under 4 s can still cost a shorter pause its backlog.
- If only the way back is dead, a call to a Nebula of 1.9 or older delays our data until a path is found, or for 8 s. A 1.6 that is paused for longer than that loses it.
- Frames that this host relays are sealed by others, and meet no gate.
