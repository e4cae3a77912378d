# The script for a new CA changed its kind, and could not run late or twice

Found by a tester, which is a model. Scripts: `operator-new-ca-is-version-2`, `operator-new-ca-drops-protection`, `operator-new-ca-stuck-after-expiry`.

## How it showed

- In a version 1 network it made a version 2 CA and exited 0. Nebula 1.9.5 then reached 0 of 2 hosts.
- An encrypted CA, limited to some networks and groups, became a plain and unlimited one.
- Once the CA had expired, its first step failed on every host, for good.
- By reading, it could not run again after its first `mv`.

## Cause

It ran `cert ca` with the defaults. It sent the CAs before renewing, and a host's trial refuses an expired certificate. It swapped the CA by four renames.

## Fix

The new CA takes the old one's version, curve, limits and encryption. With an expired CA there is no tunnel to protect, so the first step is left out. The old pair is copied to a folder named after the new CA, the new pair is copied over it, and `next` goes last, so a run that stops anywhere can be repeated.

## What was tried or considered

The tester proposed `cert ca --like`. jq reads the same facts, so no flag was added. The new key has the default Argon2 settings, whatever the old one had.

## Test

Tests of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestANewCAIsOfTheOldOnesKind` holds the lesson.
