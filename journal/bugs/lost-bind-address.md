# Ordinary slips lost `listen.host` or `lighthouse.dns.host` with only a warning

Found by a tester, which is a model. Scripts: `guards-lost-bind-address`.

## How it showed

With a second `listen:` section, `listen:` as a list, `host` one level too far left of `dns:`, or `dns: ADDRESS:PORT`, 4 of 4 daemons listened on every address. A second YAML document did the same.

## Cause

Only the restricting lists were compared with the text as written. The restricting scalars were judged after a repeated key or a malformed section had dropped them.

## Fix

Each narrow value is noted as written, and it is an error if its key ends up unset, or wide by the same file. A later file may still widen it on purpose. An empty host is a warning.

## What was tried or considered

`lighthouse.host` is more often a slip for `lighthouse.hosts`, which admits nobody. So the DNS address is judged only on a host that serves DNS.

## Test

`TestALostBindAddressIsRefused`.

**A gap in that fix.** Any other file's wide value excused the loss, where only a later file's should. Every file from `init` says `0.0.0.0`, so a slip in a file after it drew only a warning, and the daemon listened everywhere.
The model that checked the manual found it (`manual4-later-file-loses-bind-address`). `TestALostBindAddressIsRefused` now has that case.
