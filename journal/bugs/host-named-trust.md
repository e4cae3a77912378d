# A host named `trust` had its private key sent to every host

Found by a tester, which is a model. Scripts: `operator-host-named-trust`.

## How it showed

`enrol` exited 0, both other hosts held the key, and one started as "trust".

## Cause

`init` wrote the host as `trust.yml`, which the fleet's functions send everywhere. `blocklist` did the same.

## Fix

`init` refuses both names for a new host. For a directory that has one already, `update` refuses to send a shared file that holds a private key, and a change of CA refuses to overwrite it.

## Test

`TestInitRefusesTheNamesOfTheFleetsFiles` and a test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestANewCAStopsForEachHostThatItCannotReach` holds the lesson.
