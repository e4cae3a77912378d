# Small faults of `init` and `cert`

Found by a tester, which is a model.

## How it showed

- After a revocation and a new CA, Enrolment failed on the revoked name. Midway through a change of CA, `init` found no lighthouse.
- `init` named a `.yml` that did not exist, for a host that `cert sign` had made.
- `cert ca --out-crt ""` exited 0 with a key and no certificate.
- With both `-unsafe-networks` and `-subnets` the last won, and gave 0.0.0.0/0. In nebula-cert the new spelling wins.

## Cause

`init` knew only the present CA's hosts. An empty path meant "no file". Both spellings were one flag.

## Fix

`init` knows every host in a directory that has a CA, and `enrol` leaves out the revoked. It names the `.crt` where there is no `.yml`. Both paths of `cert ca` are required. The old spellings count only when the new one is absent.

## Test

`TestInitKnowsItsHostsThroughAChangeOfCA` and `TestSignTakesNoKeyOrNetworkByChance`.
