# The longest duration made the daemon spin

**Found by** a tester, a model. Script: `stress-huge-alive-interval-spins`.

**Cause.** The clock plus 2562047h overflowed into the past, so the liveness check was always due, and the control goroutine never saw SIGTERM. Every duration could do that. The firewall had a cap of its own.

**Fix.** The parsers of the configuration and of the commands that call the daemon read anything over twenty years as twenty. The firewall's cap is gone.

**Rejected, by reasoning.** Refusing the value: it means "never", and a soft key would fall back to 5 s. A saturating `mono.Add`: it misses sums and multiples of durations, and costs the data path.

**Test.** `TestNoDurationPassesTheBound` walks the table of keys, so it covers new ones.
