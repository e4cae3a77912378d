# Fixes that were set aside

From 1c395371 on, `TestNoGrowthOver10000Tunnels` failed both full runs. In the first, each daemon grew by about 3 MB. It had passed at c63caf53, and the cause is not traced.
So the tree went back to c63caf53, with only [one later fix](bugs/nebulas-threads-lose-fragments.md). The rest, with their journal files, are in `c63caf53..e5d34ef6`.

- b5136596 cut a Nebula pair off when one of its two relays stopped. The marking key of 6b2e393c made `join` gut a config that an export was merged into.
- 012ee5ca and 9949527c lack lines in the list of handed-over fields. `TestNebulaPeerIsLedOffALossyPath` failed the one full run that had them.

## Finds that have no test in this tree

The testers were models, and showed each on real daemons.

