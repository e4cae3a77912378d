# Joining by an ID token

## The problem

A spot host's user data had to hold a token, so a model that ran a farm made one for a year. Whoever reads the image or its user data can then join.

## The design

| Option | Against it |
|---|---|
| A second way to admit a host | Each check of a join would be written twice, and [the fleet's bugs](fleet-rights.md) came from that |
| An endpoint that trades an ID token for a token | Two requests, each waiting for the ledgers, and a secret that lives between them |
| **An ID token stands for a token of one use, made in the join's transaction** | A row for each join, for a day past its expiry |

The signature is checked before the transaction, as that may wait for the issuer. The claims are matched again inside it, against the database's rules. The row is what stops a replay, also at another authority and after a restore.

- **The row's ID is a hash of the signed claims**, and not of the text. An ECDSA signature has a twin, and base 64 has spare bits, so one token has several texts.
- **That hash is not a SHA-256**, as a token's is. The claims are no secret, and could otherwise be offered as one.
- **It takes only a new key, or an unfinished join.** A host that keeps its certificate keeps its groups, which the identity may not grant.
- **Its hosts are always ephemeral**, since the machines that have such tokens come and go.
- **Rules with no claim of their own are refused.** Anybody can have a public issuer sign any audience. A claim that is left empty by a template fails the file, where dropping it would admit more.

The host still needs the fleet's key, or it would give its ID token to whoever answers. So there is a token with a secret of zeros, and no new format.

## What the library leaves to its user

`go-oidc` 3.22 verifies the signature, issuer and times. From its source:

| It | So the authority |
|---|---|
| Keeps a key until a token fails, however long ago the issuer withdrew it | Starts afresh every 5 minutes, and refuses while the issuer is down |
| Fetches the keys for each token that fails, and anybody can send one | Makes 1 request a second to an issuer, after 10 |
| Follows `jwks_uri` and redirects anywhere, and reads any length | Allows only HTTPS, and 1 MiB |
| Reads `AUD` as `aud`, and so on. A tester, a model, joined with another audience and after the expiry that way | Refuses a token with such a claim |
| Gives a failed fetch and a wrong signature the same kind of error | Watches the key set, and answers 503 for the first, so that a host tries again |

A stranger who sends wrong tokens can use up those requests, and so delay joins after each 5 minutes. The limit on refusals for each address slows that, and does not stop it.

## Not done

No real cloud's issuer was tried. Values take no patterns, and there is no login for people.
