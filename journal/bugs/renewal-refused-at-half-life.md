# One certificate that ended with its CA stopped every renewal

Found by a tester, which is a model. Scripts: `operator-renewal-refused-at-half-life`.

## How it showed

In the second half of a CA's life, Renewal exited 1 and left a short-lived certificate to expire.

## Cause

A certificate that cannot be prolonged was an error, and any error changes no file.

## Fix

It is a warning while any other is renewed, and an error only when none is.

## Test

`TestACertificateThatEndsWithItsCAHoldsUpNoOther`.
