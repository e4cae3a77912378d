# `cert sign` demoted every key of a joined machine but the one that it signed for

**Found by** a tester, a model, at 316aa351. Script: `t-fleet-cert-sign-spares-the-next-keys-group`.

**How it showed.** A joined machine ran on a next key from `cert sign`, and had not joined again. `cert sign` for that key left out `admin`, and exited 0. The key's earlier certificate still reached the admins' port.

**Cause.** The command asked whether the key had joined before it narrowed that key's grant, but whether the machine had before it narrowed the others'.

**Fix.** Both ask of the machine.

**Cost.** If that key is in use where the fleet cannot reach it, it is cut off until the new certificate is installed, as the machine's other keys are.

**Test.** `TestCertSignDemotesTheNextKeyOfAJoinedMachine`.
