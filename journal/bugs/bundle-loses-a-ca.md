# A slip in the CA bundle dropped a CA in silence

Found by a tester, which is a model. Scripts: `guards-ca-bundle-loses-a-ca`.

## How it showed

In a bundle of three, a missing final newline, a byte-order mark, indentation or one lost character dropped the second CA. `-test -strict` exited 0, and the reload cut off that CA's hosts, in 4 of 4 cases.

## Cause

`pem.Decode` passes over a block that it cannot read, and returns the next. By reading, `cert sign --in-pub` and the CA's key had the same flaw: a damaged first key meant that the second was used.

## Fix

`pki.Blocks` accounts for every BEGIN and END line. The first three slips are read whole, and damage is an error with the block's line. A file for `--in-pub` or `--ca-key` must hold one sound key. A host's key file may hold more, since the key is checked against the certificate.

The cost: a host whose bundle has a damaged block, and that ran on the others, does not start until it is mended. Nebula 1.11 refuses it too.

## What was tried or considered

Splitting at each BEGIN, as Nebula 1.11 does, cannot tell a CA that was commented out with `#`. Reading leniently must not trust that one again, so comment lines are dropped first, and other text before a BEGIN is refused.

## Test

`TestABundleAsPeopleSaveItIsReadWhole`, `TestADamagedBundleIsRefused` (each character and line lost, and each cut), `FuzzBlocks` and `TestSignTakesNoKeyOrNetworkByChance`.
