# A lighthouse's next key let `revoke` succeed with nothing stored

**Found by** a tester, a model, at 316aa351. Scripts: `t-fleet-next-key-waives-a-lighthouse` and `t-fleet-next-key-again`.

**How it showed.** `cert sign` made a next key for the only lighthouse, which was off. `revoke` then exited 0, and a power cut or a restore let the host back in.
And if a first `cert sign` had failed, the second was refused for want of that lighthouse.

**Cause.** A reinstalled lighthouse cannot store the change that lets it start, so [the command gave the old key up](replaced-key-counts-as-a-host.md), as `--trust-database` does. That held for every later change. It was done only if the key was new in that very transaction.

**Fix.** Nothing is given up. While the old key is off, three things do not wait for it: `cert sign` for another key at its address, that key's join, and `token` while such a key is on record. A token that a restore loses admits nobody.

**Cost.** That join takes 7 s. What that `cert sign` takes from the old key has no second copy until the new one starts. If the authority restarts before the new key has stored the ledger, it waits for the old one, or for `--trust-database`.

**Tests.** `TestALighthousesNextKeyExcusesOnlyItsOwnStart` and `TestTheNextKeyOfABrokenLighthouseIsSignedOnceThatIsOff`.
