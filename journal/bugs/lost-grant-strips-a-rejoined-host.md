# A lost machine's grant took the groups of the next host of its name

**Found by** a tester, a model, at eef16a9b. Script: `v-fleet-lost-grant-strips-a-rejoined-host`.

**How it showed.** `--trust-database` lost a host whose groups had been set. It joined afresh, with a token for others. Peers refused it if that was within 5 minutes, and the next `cert sign` for any host took all its groups.

**Cause.** Hosts' policies had brought the grant back, by name and address, and the new host got that address. Its row had no grant to outrank the old.
Only a late policy or ledger used to apply that. Since [hearsay is settled before any entry is judged](lost-change-of-groups-revokes.md), each reading of the directory did.

**Fix.** An address that a lost machine's grant names is not leased, as that machine may yet return. If the grant comes back only later, a token that was used since outranks it.

**Test.** `TestALostMachinesGrantSparesTheNextHostOfItsName`.
