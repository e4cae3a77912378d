# A revocation said "Not updated" of a busy host that had taken the list

Seen once by a developer, which is a model, in `operator-revocation-stops-at-4-mib` on overloaded cores: the lost host was shut out, but the revocation exited 1. The output was not kept.

## Cause

Not proved for that run. One cause with just that result is shown: `update` ran `reload` and `status` with their limit of 3 s, which is meant for a person at a terminal. A daemon that is held up for longer still carries out the reload. It also applies the blocklist before it sets up its device again, which can wait for the kernel.

## Fix

`update` gives each 60 s. Every release has `--timeout`. The cost: a frozen daemon holds the script up for that long.

## Wrong guesses and attempts

A long blocklist is not the cause. That script's list has 16 entries and reloads in 0.02 s, and one of 15,000 takes 0.75 s. Eight revocations that shared one core with 25 busy loops all exited 0, with a reload of 0.3 s. So did three runs of the script, on busy cores.

## Test

A test of the scripts pauses the daemon for 4 s at each call.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestFleetStatusShowsWhatIsWrongWithEachHost` holds the lesson.
