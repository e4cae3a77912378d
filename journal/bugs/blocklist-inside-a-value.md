# A blocklist indented like the PEM above it was ignored in silence

Found by a tester, which is a model. Scripts: `guards-blocklist-inside-inline-pem`.

## How it showed

`blocklist:` was added below `ca: |` at the PEM's indentation. `-test -strict` and a reload exited 0, and the revoked host got 10 of 10 pings. An entry added below `disconnect_invalid: true` joined that value in the same way, with only a warning.

## Cause

To YAML those lines are part of the value. The guard looked at whole values, and the PEM reader ignores text beside its blocks.

## Fix

The guard reads each value under `pki` line by line. A line that is a list's entry with a fingerprint, or the key of a restricting list, is an error at its own line. Another key of `pki` is a warning.

A sample saved with a no-break space after its key led to the same loss by another way. With that, or with no colon or space, `pki:` holds one string, which a later file replaces in silence. That is an error too, for each restricting key.

## What was tried or considered

Refusing any text beside a block, or any fingerprint, would stop hosts whose bundle labels each CA with its name and fingerprint. Nebula starts with those, and they lose nothing.

## Test

`TestABlocklistThatBecamePartOfAValueIsRefused` and `TestASectionThatBecameAStringLosesNoRestriction`.
