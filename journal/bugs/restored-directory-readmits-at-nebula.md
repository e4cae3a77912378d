# A restored directory still undid a revocation on Nebula hosts

Found by a tester, which is a model. Script: `verify1-restored-directory-readmits-at-nebula`.

## How it showed

After a restore, `update` refused the Laneway hosts, but gave the Nebula host the shorter blocklist, and the revoked host reached it again.

## Cause

The check from [restored-directory-readmits](restored-directory-readmits.md) reads a record on the host being updated. A Nebula host has none, and is not reached by SSH.

## Fix

If any host named runs Nebula, `each` first asks every Laneway host of the directory, named or not. If one is ahead, no Nebula host gets anything.

The cost is one more SSH call for each Laneway host, in a mixed fleet only. If no Laneway host answers, the directory's [stamp](restored-directory-readmits.md) still shows that it is a copy.

## What was tried or considered

Updating the Nebula hosts last needs no further call, but misses `update` of a Nebula host alone. Refusing when no Laneway host answers would hold a revocation back whenever they are off, and for ever in a fleet that has none yet.

## Test

Tests of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestARestoredAuthorityCatchesUpBeforeItSigns` holds the lesson.
