# `status NAME.SUFFIX` said "no tunnel" to a peer that had one

**Found by** a tester, a model.

**How it showed.** `laneway ping files.farm.internal` succeeded. `status` and `close` with that name then said that there was no tunnel, and advised `laneway ping`.

**Cause.** They compared the name with the peers' certificates. Only the lighthouses know the suffix, and only `ping` asked them.

**Fix.** Both ask too, for up to a second, if a name has a dot and no peer bears it. A lighthouse first looks among its own names, which the first version left out.

**Test.** `TestCommandsKnowAPeerByItsDNSName`.
