# A host whose network came up late was unknown for 10 s more

**Found by** a tester, a model. Script: `stress-late-network-misses-lighthouse`.

**Cause.** A handshake makes its last try after about 4 s, and times out at 5.5 s. A new address is noticed at 5 s. Its report joined that handshake, was dropped with it, and put off the next by `lighthouse.interval`.

**Fix.** A message for a lighthouse gets a second handshake if the one that it joined sent nothing after it came. Queries gain the same.

**Rejected, by reasoning.** Restarting the schedule for each message: under steady queries a dead lighthouse's handshake would never end. Making another update due: it goes to every lighthouse,
so two dead ones could drive each other. Sending a try at once: it saves under 2 s, and each query would load a slow lighthouse.

**Test.** `TestLighthouseHearsOfAHostWhoseNetworkComesUpLate` has the script's limit of 3 s. Its first draft asked for 1.5 s, on the wrong guess that the last try never comes before 4 s. With jitter it does, and one seed missed that.
