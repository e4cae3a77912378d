# Following init's advice on changing groups left a host that took no update

A lead from a tester, which is a model.

## How it showed

`init` said to remove the `.crt` and use `cert sign`. After that every `update` of the host failed its trial, so it took no blocklist.

## Cause

`cert sign` made a new key, and `update` sends only certificates. The old key could not be signed again, since `init` writes no public key file.

## Fix

`cert sign --in-pub` also takes a host's certificate. The page on fleets has a script that signs the same key with the same name, networks and versions, and refuses a revoked host. `init` points to it.

## What was tried or considered

`update` could send `NAME.key`, but a stale file of that name would then break a working host, and a private key would travel for no reason.

## Test

`TestSignKeepsTheKeyOfACertificate` and a test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestAHostThatLosesAGroupCannotGetItBack` holds the lesson.
