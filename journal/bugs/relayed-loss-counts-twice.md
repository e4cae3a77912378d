# Loss on the way to a relay counted twice

**Found by** the `clients` tester, a model: `clients-relayed-loss-counts-twice`.

**How it showed.** 77 packets were lost, and the host's totals said 154. da8302b counted once.

**Cause.** Since frames travel on lanes, the hop and the tunnel inside it both see the loss.

**Fix** (`lanes/overlap.go`). For each spell of loss, the host's total takes the greater of the hop's count and that of all tunnels inside it. The script counted 70 and 71, of 70 and 71.

| Not chosen | Why |
|---|---|
| Only the hop | It misses the far hop, and the relay's own drops |
| Only the inner tunnels | They miss data for the relay itself, and for relayed Nebulas |

**Limit.** If data for the relay itself and data on the far hop are lost in one spell, the lesser goes uncounted. By reading, `tx_unconfirmed_packets` can still count a packet at both levels.

**Test.** `TestRelayedLossCountsOnceOnEitherHop`.
