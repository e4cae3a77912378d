# In a fleet, `init` wrote hosts that reached nobody

**Found by** a tester, a model. Script: `t3-init-makes-a-false-lighthouse`.

**How it showed.** The second lighthouse had joined by a token. `init --lighthouse A,B nas` made nas the lighthouse at B. In a ChaCha fleet its hosts used AES.

**Cause.** `init` knew only the directory.

**Fix.** It first looks for each `--lighthouse` in the rules, adds their others, and takes their cipher.

**Test.** `TestInitTakesLighthousesAndCipherFromTheRules`.
