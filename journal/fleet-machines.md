# A machine's life

## The problem

In a trial by a model, a reimaged `render-c5` came back as `render-c5-6c04a253`, at a new address. Keeping both took `revoke`, `cert sign`, a configuration by hand and `join`, and without the `revoke` the old disk's key still got in.
A guest's certificate went on renewing after its token had expired. Stopped spot hosts stayed listed, and valid, for 12 hours.

Each cure changes who is let in, and [most of the fleet's bugs](fleet-rights.md) came from having several writers of rights. So each is a field of a token or a row, and acts in the join's own transaction, through `Keyring.Issue` and `Host.Expel`.

## `--replace`

| When the old key is revoked | Against it |
|---|---|
| As the token is made | A token that is made ahead, or never used, cuts a working machine off |
| **In the join** | The join returns just before the policy that blocks the old key is published |

- The token names a key, and not a name. So it dies with a revocation of that machine, and of two tokens only the first works.
- It copies the rights at the join, and not those at its making, or it would undo a demotion.
- It takes only a new key, or it could give a second host the name, or hand a certificate back.
- The command waits for the authority to catch up. It failed at once in the second after a start, and advised `--trust-database`.
- A lighthouse is refused. Revoking its key in a join would drop a ledger with none of the checks that `fleet policy` and `revoke` make.

## `--until`

| Option | Against it |
|---|---|
| Revoke at the date | It needs a running authority, and reaches no host that is cut off and no exported Nebula |
| **No certificate ends later** | A guest cannot be ended sooner by the same means, and a host that already has a longer certificate cannot become one |

`Issue` took a lifetime of 0 for the CA's own, which a guest's last second would have reached. It now refuses that.

Two ways round the date showed on reading. Any host may join again with another token, and keeps its groups, so a guest with the farm's token would have stayed for good. That token must now have its groups. And a replacement takes the earlier of the two dates.

## `leave`

It is a revocation with a mark, for ephemeral hosts alone. For those `Expel` makes no expulsion, so 500 that leave do not push the last 1,000 real ones out of the policy. It shares the joins' transactions.

Another host could be given its address at once only if every peer had the blocklist, and a Nebula on an export has not. The name is free at once. The address at first waited for the certificate's end, so a small network with much churn refused joins for up to 12 hours.

| When the address is given out | Against it |
|---|---|
| At once, as any other | To a peer with no blocklist, a discarded disk's key passes for the new holder, and that would be routine |
| Once every host has confirmed the blocklist | One spot host that died without leaving holds every address back |
| **Only if the network has no other, the longest vacant first** | Chosen. The risk is that of `--replace`, and arises only where the join would have failed |

Each leave adds a fingerprint or two to a policy that every host fetches whole. That was not timed at a crowd.
