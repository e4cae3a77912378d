# Revocation exited 0 and revoked nobody

Found by a tester, which is a model. Scripts: `operator-revocation-stops-at-4-mib`, `operator-revocation-of-nobody-exits-0`, `operator-revocation-swallowed-by-comment`.

## How it showed

Every host reloaded and the lost one was still admitted: from a 900-host fleet's 15th renewal on, on a mistyped name, and when `blocklist.yml` had no final newline.

## Cause

`cert print --path -` cut its input at 4 MiB without a word. The script had no `pipefail` and leant on `jq -e`, which in jq 1.6 exits 0 on empty input. It appended text and never read the list back, so an entry could join a comment.

`TestFleetPage` had a mistyped name, but a host was off at that moment, and that was the failure it saw.

## Fix

Input is read whole or refused. `revoke` builds the new list, has the daemon's own parser confirm that it blocks each certificate, and only then renames it into place. It takes a lock, since it rewrites the file. That check needed one flag, `cert print --blocklist`.

Of a damaged file, `cert print` shows the sound blocks before it fails, so a saved copy of the old script, which drops the status, still revokes what can be read.

## What was tried or considered

The tester proposed to drop expired certificates from `replaced.pem`. They are what ties a listed fingerprint to a key, so the file is read at any size instead.

## Test

`TestPrintReadsAllOfALongInput`, tests of the scripts, which fails each command of each script in turn against a real daemon. `TestFleetPage` mistypes the name with every host on.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestRevocationCoversEveryCertificateOfTheHost` holds the lesson.
