# A full disk or Ctrl-C left half a file

Found by a tester, which is a model. Scripts: `operator-full-disk-tears-replaced`, `operator-init-interrupted`, `operator-full-host-cannot-start`.

## How it showed

- One renewal on a full disk left half a block in `replaced.pem`. The next joined a certificate to it, and revocation then listed 2 of 3.
- After Ctrl-C, 10 to 16 of 20 second runs of `init` failed for good, and up to 14 gave an address out twice.
- `update` on a host with a full `/etc` left half a blocklist, and the host could not start.

## Cause

Each wrote in place: an append, a file created under its final name, and `install`, which removes before it writes. `init` knew a host only by its `.crt`, which it writes after the `.yml`.

## Fix

Every file is written under another name, synced and renamed. On SIGINT or SIGTERM a command takes back what it made. After a kill, `init` counts the address in a `.yml` that has no `.crt`, and writes that `.crt` when the host is named again.

A block that an older `renew` cut short is passed over in `replaced.pem`. That loses nothing, as the renewal stopped there and the certificate kept its own file. Any other damage is an error with its line.

The cost: adding to a ledger copies it, once for each run.

## What was tried or considered

The first version wrote the missing `.crt` of any host. That brought a retired host, whose `.crt` was removed on purpose, back into every `update`.

## Test

`TestATornLedgerLosesNoCertificate`, `TestInitFinishesAHostThatAKilledRunLeftHalfMade` and a test of the scripts, which also runs each script with a limit on the size of files.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestAFleetKeepsItsWordThroughFaults` holds the lesson.
