# Revocation missed certificates that were made in documented ways

Found by a tester, which is a model. Scripts: `operator-revocation-misses-reissued`.

## How it showed

A host that was renewed through its `.yml`, and one whose `.crt` was removed to sign new groups, were both still admitted after a revocation that exited 0.

## Cause

The script read `NAME.crt` and `replaced.pem`, which records what was replaced and not what was issued.

## Fix

`init`, `cert sign` and `cert renew` add to `issued.pem` before they write a certificate. `cert print --path DIRECTORY` shows all that is in the two ledgers, the `.crt` files and the `.yml` files, so an older directory is covered as far as it has any trace. `revoke` lists each certificate with the name, or with a key that the name has had.

The cost is one more file beside the CA. Where that directory is read-only, `cert sign` warns and signs.

## What was tried or considered

Putting new certificates in `replaced.pem` would save a file, but saved copies of `fleet.sh` take that file's presence to mean that a renewal has happened. Mending only `init`'s advice would leave whoever removes a `.crt` unadvised.

## Test

`TestEveryCertificateStaysOnRecord`.
