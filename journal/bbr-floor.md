# BBR on paths that are far apart

On paths 0 to 40 ms apart, eight BBR transfers got 30 to 61% if lanes were already open, and a prototype that striped one got 27%.
BBR keeps twice its rate times its least round trip in flight. `bbr_init` takes that from the handshake, which crossed the quick base, and it is kept for 10 s (Linux's `tcp_bbr.c`).

## Options

Only the last was built. The others lost on reading the source.

| Option | Against it |
|---|---|
| Deliver in bursts, so that `extra_acked` widens the window | It is at most the burst, so the pipe must empty every 5 to 10 rounds. And the probe for more rate still lasts one least round trip: a quarter more for 1 ms in 41 is less than BBR's margin of 1% |
| Delay every connection from its first packet | Calls would pay 24 ms on such paths, whatever their congestion control |
| Acknowledge for the receiver | A stream may end and drop what it holds |
| Change the socket's congestion control | The user chose it |
| **A floor under the delay, for BBR only** | It must ask the kernel, so forwarded flows go without |

## The floor

It applies only where the longest lane's round trip is over twice the quickest's.

- A transfer waits before a quick lane until its round trip is 5/8 of the longest lane's.
- A wait beyond what BBR remembers would starve it. So `sock_diag` is asked for `bbr_min_rtt` five times a second, and the floor stays within that. A striped flow that has seen a short round trip gets the whole floor just before BBR forgets it.
- If the last transfer used BBR, a new connection spends its first second on a lane of that length, while lanes are open. This is the price: short connections then pay it too.
- The floor ends after 2 s, unless the flow is faster than its quickest lane. A pinned flow needs it only while lanes may still move.

| % | Before | After |
|---|---|---|
| Lab, `spread-warm`, of capacity | 56 | 102, 102 |
| Lab, `conns/1/spread`, of one link | 9 | 82, 114 |
| Simulation, `1/spread`, median (worst) | | 98 (82) |

## Wrong guesses

- **The wait counted twice.** A middle lane skipped the bytes that quicker ones could send during its own wait, and so always reached for packets that were too young. That gave 83 (70) in the simulation, and 58 to 81 in the lab.
- **`TestBBRFillsPathsOfUnequalLength` fell to a median of 89 again**, and the floor was suspected. The scheduler had taken a flow in slow start on the longest path for one in a queue, and moved it onto another's path.
  It now waits 24 times the extra distance. Of 30 seeds, 21 then reach 90, where 14 did. The test has its median of 90 back.

## What is left

A flow that begins with no lanes open, on a base that is quick both ways, has its short round trip before anything is known. Four of those 30 seeds get 43 to 68%, probably so, and that lasts up to 10 s.
An idle tunnel's base is on the quickest path, so this is also the first transfer after lanes have closed. `lanes.open: always` does not help the very first.
