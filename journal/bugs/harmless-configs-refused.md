# New guards refused harmless configurations

Found by a tester, which is a model. Script: `verify1-harmless-configs-refused`. Nebula 1.11.1 and b7a7fb0 start with each.

## How it showed, and why

| The daemon refused | Because | Fix |
|---|---|---|
| A CA or certificate with `#` before its BEGIN line alone | Its END line had lost its BEGIN | A comment that is just a BEGIN line retires the block |
| `Prod CA - FINGERPRINT` above inline PEM | A dash and 64 digits anywhere looked like a swallowed entry | Unless YAML has folded the lines, the dash must start its line or follow a list's name |
| `host: [any]` beside `group: any` | Any list counted as particular peers | Its items are looked at |
| `lighthouse.dns: ADDRESS:PORT` on a host that is no lighthouse | `serve_dns` was taken to mean that it serves | It must be a lighthouse too |
| `listen:` holding `host=0.0.0.0` | The `=` was taken for part of the address | It separates, like a colon |

The cost: a file that ends in a bare `#` with no newline retires a block that is joined to it. Nothing tells that from a block retired on purpose, and it admits less. `FuzzBlocks` allows this one case.

## What was tried or considered

Dropping the check for an END line with no BEGIN would again lose a CA that is joined to a comment's text. A broken link named `nebula` stays an error, since it may have been a folder with a blocklist.

## Test

`TestAMarkBeforeItsBeginLineRetiresABlock`, and those in `internal/config/harmless_test.go`.
