# A fleet outlives a dead site

## The problem

[Rounds](fleet-rounds.md) confirmed at one ledger, and so had to hear all. With three sites, one that stayed dark after a power cut kept the other two shut, and one dead lighthouse stopped joins and renewals from the authority's next start.

## Options

| Option | Against it |
|---|---|
| Raft | It assumes that no disk goes back, which is the fault that the ledger is for. In a trial a restored member panicked, and a confirmed revocation was lost |
| Confirm at two, catch up with all but one | Five lighthouses would spare only one |
| Majorities of the lighthouses in the rules | A backup has an old list, whose majority need not meet the present one |
| One voter added or removed at a time | The step from "one of two" to "two of three" needs its own proof, and so does a new key |
| **Half to confirm and a majority to catch up, on sets that change by joint consensus** | A change needs two lighthouses up, where one did |

Half, rounded up, makes the old rule the case of one and two. With four it also lets a live one be taken out while another is dead, which a majority of three would not.

## The design

The *quorum* is one or two sets of keepers. It only adds to the old rule: a change still needs one ledger that an old database would ask, and a round that hears all can still end.

- **It changes in two steps**, from A to both and then to B. The second waits until both have stored the first, and the policy that names them. So an old database that asks a majority of A learns of B, and B has all that A had.
- **The old rule is an empty set.** A fleet enters and leaves majorities by the same two steps, so an upgrade needs no migration. Its first round must hear all.
- **It lives in the ballot's row**, ranked by the ballot under which it was written. The last release writes that row without it, which reads as "no quorum" at the highest rank. So a return to that release leaves no stale promise behind.
- **An empty or copied ledger does not vote**, until it has its last page again. It used to count as whole from its first, which was harmless while all were heard.
- **A majority waits a second for the rest**, so that a round hears all that run.
- **If more than half the voters are revoked, waived or forced out**, the quorum is dropped and built again. Nothing else could go on.

**A lighthouse beside the database does not vote.** One snapshot takes both back, and could then outvote a change with one lagging lighthouse. That cannot be told from a power cut, so a fleet of three with one beside the database keeps the old rule.

## Which faults are survived together

With `n` voters, let `f` be `(n - 1) / 2`, rounded down. Crashes, pauses and partitions, of any number, cost only time. "Gone back" lasts until that disk has caught up.

| The database | Lighthouses' disks | Confirmed changes | The fleet goes on |
|---|---|---|---|
| Sound | Any, in any way | Kept | While a majority is up with whole ledgers, or all are up and one is whole |
| Gone back in any way, or lost | Sound | Kept | With up to `f` dead |
| The same | Up to `f` emptied or restored from a copy | Kept | If those and the dead are `f` at most. Otherwise it waits |
| A backup, or lost | More than `f` emptied or copied | It waits for `--trust-database` | No |
| Rewound in place | More than `f` emptied or copied | **Lost**, if only those had it and all answer | Yes |
| Gone back | One rewound in place | **Lost**, if the other holders are silent for a second and the rest lagged | Yes |
| Two live copies | Sound | Only one grants. A `revoke` at the other reaches it later | With up to `f` dead |
| Two live copies | One emptied | **Both may grant**, as it has forgotten its ballot | Yes |

The old rule lost a change with the database and one rewound ledger too, if that was its only holder. It now takes a second holder's silence as well.
One case is worse than before: after most voters were revoked at once, a restored database could take the word of those, if they still run and the rest are silent.

A starting host with no authority follows the same table, with policies for ledgers. A rewound lighthouse and a lagging one can confirm a stale policy while the third is dark.

## An emptied PostgreSQL

Only a start filled one, so running authorities granted nothing until somebody restarted one. They now do what a start does, once two looks 5 s apart have found it empty. To the others that is a database which has gone back.

The danger is an operator who has made an empty database in order to load a dump. `pg_restore` goes on after errors, so old rows could join the rebuilt ones, and a unit that restarts an authority every 2 s could already cause that.
No wait is long enough to rule it out. But `head` has no key, so such a load leaves it two rows, and every transaction now refuses that. The test inserts that row, and no real dump was loaded.
Under [overlapping faults](checks/fleet-under-faults.md#again-at-7fb4d868), a join worked 8.2 and 10.1 s after the last emptying, with no restart for it.

## The gate

A host needs the *same* policy as a majority of each set in that policy. "None has a higher serial", the old test, is wrong now: a lost database may have signed serial 12, which one lighthouse stored, and its successor confirmed a revocation in serial 11.
The state file has no identity of its own, so a lighthouse whose ledger is a copy does not vote here either.

## A lighthouse that restarts alone

It refused every handshake, so hosts that had never stopped could not find each other. [The gate's entry](starting-gate.md) had turned down the word of hosts: it needs a tunnel that carries no data, and the revoked host is itself confirmed.

| Option | Against it |
|---|---|
| Open if it was off for only a short time | A site that restarts whole would open too |
| Hosts vouch outside any tunnel | Their keys cannot sign, so it takes a second handshake |
| Two hosts confirm it, and it confirms the rest | Two revoked cloud hosts outlive a power cut, and would open every filer |
| **Tunnels with no flows after 10 s. Two hosts open it for itself alone** | A host that restarts later in that site stays shut |

The firewall asks the gate about each new flow, which costs known flows nothing. Discovery and relaying need no word from anybody, as both ends judge each other.
A policy that comes from a host adds no lighthouse to those that are believed, or [a revoked one could bring the policy that names it](bugs/revoked-lighthouse-opens-a-shut-one.md).
Fleets of one or two keep the plain gate.

## Measured

Ten real daemons in network namespaces, one run, on four busy cores. A time runs from the daemons' start to a new TCP connection. The first column is a tester's, from three runs.

| Case | e3a2b90a | Now |
|---|---|---|
| One lighthouse dead, and the authority restarts | Joins, renewals, `groups`, `export` and `policy` stop | All work, in 0.5 s at most |
| and a spot host needs its renewal | Cut off | Served |
| and the other two reboot together | Shut | 0.6 s |
| A power cut, and one site stays dark | Shut | 2.3 s |
| The authority's site is dead, and both others reboot | Shut | 11.4 s |
| A cut-off site's lighthouse reboots: new tunnels, and its own port 22, tried after 15 s | None | 0.3 s, and 3.2 s |
| All of a cut-off site reboots | Shut | Shut, and `status` asks for one of the other two lighthouses |
| The authority is dead, and every site reboots | 12.0 to 12.2 s | 11.5 s |
