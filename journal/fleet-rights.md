# Where a host's rights come from

## The problem

The authority took the certificate that began last for what a host should have, and a key for a machine. Testers, which are models, got from that
[a demotion undone](bugs/cert-renew-undoes-demotion.md), [an expired grant revived](bugs/adoption-revives-expired-grant.md),
[an earlier key left an admin](bugs/demotion-misses-earlier-key.md) and [a host revoked by nobody](bugs/regained-group-revokes-host.md), all by routine commands.

## The design

- A row says where its certificate came from (`store.Source`): only on record, seen in a host's file or request, or chosen by a token or a command.
- `fleet groups` writes a `store.Grant` into every key of the machine, and a key that turns up later inherits it. A machine is a name with a first address.
- A host that has joined, or has a grant, is *managed*. A certificate from another tool may narrow its rights, and never widens them. One with a group that the host is denied is on the blocklist.
- Any other host goes by its `.crt`, as before, so `nebula-cert` still serves a Nebula host. `issued.pem` and `replaced.pem` feed revocation, and widen nothing.
- `init`, `cert sign` and `cert renew` check and record in one transaction, and write files only once a lighthouse has it.

## Options that were dropped

| Option | Why not |
|---|---|
| Block whatever exceeds the row, for every host | A Nebula host that `nebula-cert` promotes would be cut off, and nothing sends it another certificate |
| Store that block, as `groups` does | A restored database sees a promoted host's certificate before the ledger explains it. The block would outlast the merge, and shut the host out. So it is worked out at each write of the row |
| Never take a certificate that has a new group | After `--trust-database`, a host moved from `admin` to `render` since the backup was left with a blocked certificate, and so revoked. A later one that the handed-back policy does not block now replaces it |
| Let `issued.pem` decide nothing at all | A host whose demotion was written elsewhere kept the groups of its stale `.crt`, or was revoked if that was listed. We landed that mistake, and found it by reading. A later certificate there may narrow: `TestADemotionThatIsOnlyOnRecordCounts` |
| Sign again for every earlier key | It would give a fresh certificate to a key that may have been replaced because it was lost. Only keys that have joined get one |
| Block the earlier keys for good | Which key is in use is a guess while the host is off. A wrong guess would revoke the machine |
| Spare a host whose listed certificate has a successor with the same rights | The files are the same whether the operator tidied up after a renewal, or renewed every `.crt` after a revocation. The second would let a thief back in, so the host is revoked, and `fleet status` says why |
| Have a failed `init` revoke what it has recorded | 900 hosts would fill the blocklist for a year. Its rows stay `Reserved`, and the next run takes them over |

## Cost

`nebula-cert` cannot promote a managed host. Signing in a fleet's directory needs a running authority that has caught up.
A certificate that `cert sign` gives a member is renewed like any other, whatever its `--duration`, and the command says so.
Rows gain `source`, `grant` and `listed`. Those of 0.2.0 lack them, and read as seen, with the rights of their present certificate.
