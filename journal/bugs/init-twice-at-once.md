# Two first runs of `init` gave an address twice, or deleted `ca.key`

Found by a tester, which is a model. Scripts: `operator-init-twice-at-once`.

## How it showed

A second `init --dir` started while the first was writing. Both exited 0 with two addresses held twice. If it named a host of the first, the first rolled back and deleted the CA that the second had just signed with.

## Cause

The directory was locked only if it already existed.

## Fix

It is made first, and then locked.

## Test

`TestASecondInitWaitsForAFirstThatMadeTheDirectory`.
