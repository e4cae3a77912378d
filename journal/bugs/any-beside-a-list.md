# `host: any` beside a list of networks admitted everybody

Found by a tester, which is a model. Scripts: `guards-any-beside-a-list`.

## How it showed

`{host: any, cidr: [a, b]}` reloaded with a warning that the list "matches nothing", and a host outside both networks connected. With one network in place of the list it was an error.

## Cause

A field that holds a list is taken out of the rule before the check for `any` beside a particular peer.

## Fix

That check is told of the list. A list with no `any` beside it stays a warning, since it admits nobody.

## Test

`TestAnyBesideAListIsRefused`.
