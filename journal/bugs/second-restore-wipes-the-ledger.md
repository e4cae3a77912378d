# A second restore wiped the ledger

**Found by** a tester, which is a model. Script: `ledger-second-restore-wipes-the-ledger`.

**How it showed.** A lighthouse that had handed its ledger to one restored copy vouched for the next, whose old rows then replaced its own.

**Cause.** After handing back, its position was 0, which every database has been through.

**Fix.** Each [round](../fleet-rounds.md) asks for the whole ledger, and no row is sent before that has come. The script confirms a join on the authority's own lighthouse, which is now refused. With the two lighthouses swapped it fails on 0.2.0, and passes now.

**Tried or considered.** The tester proposed to keep the old position until the first new page. But that page may end in the part that both databases share, and 0.2.0 lighthouses would stay exposed.

**Cost.** About 1 s at each start, with 9,000 hosts.

**Test.** `TestASecondRestoreGetsTheLedgerAgain`.
