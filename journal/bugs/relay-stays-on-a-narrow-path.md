# A relay's hop stayed on a path that was too narrow for its frames

**Found by** the `record` tester, a model. Script: `record-relay-stays-on-narrow-path`. Promises D5, B4.

**How it showed.** A Nebula sent through a Laneway relay to a Laneway host. One path of eight carried only 1,380 bytes, and nothing arrived for all 20 s of the fault.

**Cause.** The hop's full-size probes followed its own `tun.mtu`, and were 1,360 bytes. A frame is 32 bytes longer than the ends' datagram, and cannot be sliced.

**Fix.** The plane keeps the longest frame that has left on a tunnel, and that tunnel's probes are at least as long. The stall is now 0.3 s, with `--larger` too.
`status` still calls a path narrow only if it is too narrow for the host's own packets.

**A wrong belief.** It was taken to be fixed with the other narrow paths. Only a rerun of every script showed that nobody had touched it.

**That was not enough.** With one size for frames and the hop's own packets, [fitting the second ended the search for the first](relayed-tcp-stops-on-narrow-paths.md). Now the base alone is probed at the frames' length.
The length does not fall again until the tunnel is replaced.

**Cost.** One load and compare for each frame sent.

**Test.** `TestRelayedPairLeavesAFaultyPathToItsRelay/narrow_for_frames`, in `internal/sim`. It also showed [an open bug](shorter-packets-hide-nebulas-narrow-path.md).
