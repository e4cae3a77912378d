# A bind address with no space after its colon was lost, unless it came first

A lead from a tester, which is a model.

## How it showed

`listen:` holding `port:4242` and then `host:10.0.0.1` passed `-test`, and the daemon would listen on every address. By reading, so did `{port: 4242, host:10.0.0.1}`, and the harmless `host:0.0.0.0` before `port:4242` was refused.

## Cause

YAML folds such lines into one string. `refuseFlattened` took its first word for the key and all the rest for the value. In braces the word is a key with no value, which nothing checked.

## Fix

Each word is checked with its own value, and so is such a key. Those files are errors, where they had a warning.

## Test

`TestEachWordOfASectionThatBecameAStringIsChecked`.
