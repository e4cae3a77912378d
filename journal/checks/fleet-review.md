# A review of the fleet

A model that wrote none of [the fleet](../fleet-authority.md) read all of it against `SECURITY.md`, turned each suspicion into a test, and followed the manual with typing mistakes.
Each test in the first two tables failed before its fix.

## Wrong answers after a fault

| What happened | Cause | Now | Test |
|---|---|---|---|
| A restored authority signed while the only lighthouse with the later changes was off | A change waits for one ledger, and a start also read only one. Those need not be the same | A database that is known to be old waits for all | `TestAStaleOrEmptyLighthouseDoesNotVouchForABackup` |
| A lighthouse with an empty disk vouched for any database | Position 0 meant both "empty" and "all handed back" | It says which | `TestAnEmptyLighthouseDoesNotVouchForASnapshot` |
| A backup from before any lighthouse had joined signed at once | It looked like a new fleet | A backup is marked | `TestABackupFromBeforeAnyLighthouseJoinedCatchesUp` |
| With the lighthouses down a join was confirmed, which a restore would forget | The wait for a ledger was a courtesy of 2 s | The join waits | `TestNoJoinIsConfirmedThatARestoreWouldForget` |
| A host admitted peers after 10 s while its lighthouse offered a newer policy, and showed no problem | See below | | `TestAHostAdmitsNobodyWhileALighthouseOffersANewerPolicy`, `TestAHostThatGivesUpOnANewerPolicySaysSo` |
| Commands waited for ever for a silent PostgreSQL | pgx has no default timeout | 10 s to connect, and 20 s for a statement | `TestACommandGivesUpOnADatabaseThatIsSilent`, `TestACommandGivesUpOnADatabaseThatFallsSilent` |
| `fleet status` did not show the expiring certificate of a host that cannot reach the authority, which is how a joined host comes to have one | Only the host reported it | The authority does too | `TestStatusWarnsOfEachCertificateThatIsNotBeingRenewed` |

A change of CA that was finished at a second authority left the retired CA in the first one's directory, for `init` to sign with. `serve` now updates its own: `TestANewCAThatIsBegunAtOneAuthorityAndFinishedAtAnother`.

## More than a token grants

| What a host could do | Now | Test |
|---|---|---|
| Join as `files.` or `files.farm.internal`, which a lighthouse's DNS takes for `files` | That needs a token with the very name | `TestNoHostTakesANameThatDNSWouldConfuseWithAnothers` |
| Be adopted as `vault` with a token for `render-*` | Refused | `TestATokenAdoptsOnlyTheNamesThatItGrants` |
| After its revocation, have an earlier key renewed for good, if the directory had no record of that | An unknown key at a revoked host's address is refused | `TestARevokedHostDoesNotReturnWithAKeyThatIsOffRecord` |
| Have an old version 1 certificate with more groups renewed beside its present one, unseen in `status` | Of two that differ, the later counts | `TestAnOldCertificateIsNotRenewedBesideOneThatGrantsLess` |
| Keep a group after `fleet groups`, if it had first been demoted by hand | The earlier certificate is blocked | `TestGroupsBlocksWhatADemotionByHandHasLeft` |
| Become a lighthouse or relay, by being leased the address of an ephemeral one | Addresses in the rules are not leased | `TestNoNewHostInheritsTheRoleOfAnEphemeralOne` |
| With no key, be refused and logged at any rate | The limit applies | `TestTheAuthorityRefusesUnsoundRequests` |

Forged, older and oversized policies were refused as claimed. Hosts' text stayed text in both databases and the terminal: `TestAHostsTextStaysTextInTheDatabaseAndTheTerminal`.

As a user: `rotate-ca --duration 12m` began a CA of twelve minutes, `token --name a,b` made a token that nobody could use, `revoke` gave no way back, and `dpkg --purge` left `/var/lib/laneway`. All four are changed.

## Decisions

**The hold of 10 s.** It is sound for an ordinary peer. A revoked one gains nothing by announcing a policy that it withholds, as silence serves it better, and an endless hold would let any peer stop a host's new tunnels.
It is not sound for a lighthouse, where the promise is "never, while a lighthouse answers". No attacker is needed: at 16 kB a round trip, 4 MiB takes 26 s at 100 ms. So each announcement by a lighthouse renews the hold.
The price is that a stolen lighthouse can hold a host which reaches no honest source. That is the host from which it is keeping its own revocation.

**How many ledgers.** These were weighed, and the last was built.

| Option | Against it |
|---|---|
| A majority, for each change and each start | The usual two lighthouses would then both be needed for every join |
| All, at each start | One lighthouse that is down would stop revocations after each upgrade of the package |
| One for a join. All for a database that is known to be old: a backup, a lost one, a rollback, or one that a ledger has added to | A disk's snapshot is not known to be old, if the only lighthouse that answers is older still |

A revocation does not wait for a ledger, since it is urgent and the hosts hand it back. It warns.

**Undoing a revocation** would need an order among the ledgers' rows, and a stolen lighthouse could then replay the undoing. The machine joins again.

## Faults under load

A throwaway variant of `TestAFleetKeepsItsWordThroughFaults` ran three times. The first passed. In the second, a `revoke` that was cut off in a statement never returned.
I had seen that gap, and guessed wrongly that it was too narrow to matter. The third had the fix: of 397 joins and 199 revocations, no address was given twice, none was lost, and the token's count was exact. A tunnel lost 0 of 49,806 datagrams.

| Fault | Work went on after, in the three runs |
|---|---|
| PostgreSQL cut off for 11 s, with its old connections silent for good, under one authority and two | 9.5 to 21.7 s |
| PostgreSQL's disk full for 23 s. A command that failed named the cause | 0.3 to 0.6 s |
| `rotate-ca` ended early three times, in two authorities' directories, with an authority killed or paused between | 2.0 s at most |

The ledger's own step queues behind a crowd of joins, so with a wait of 2 s they were refused and came again. A join now waits 5 s more.

| 1,000 joins at once on PostgreSQL, alternately with the old code, on 3 cores of a very busy machine | Seconds |
|---|---|
| Confirmed after 2 s, stored or not | 4.8 to 6.3, in 6 runs |
| Refused after 2 s | 7.5, 7.9, 10.4. Among 9,000 hosts, 17.5 |
| Refused after 7 s | 5.8, 5.8, 5.9 |

## Left open

- The snapshot in the table above. The manual says to start every lighthouse first.
- A certificate that the directory has no record of cannot be blocked by name, and works until it expires. With any token that allows its name, its holder can have it renewed, unless its address is a revoked host's.
- A revocation that no lighthouse or host has stored is lost with the database.
