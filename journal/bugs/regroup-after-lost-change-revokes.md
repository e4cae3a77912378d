# Setting a host's groups back after a lost change revoked it

**Found by** a tester, a model, at 316aa351. Script: `t-fleet-regroup-after-lost-change-revokes`. It is what [the fix for other lost changes](lost-change-of-groups-revokes.md) left.

**How it showed.** `--trust-database` lost a change of groups, and the operator set the old groups again. A peer then handed back the lost policy, and the host was revoked for good.

**Cause.** The command kept the certificate, but dated the row later than the lost grant, which so no longer explained the policy's entry. A second `join` does the same.
By reading, a late ledger did it too: the later row's certificate won the merge, though the other row had blocked and replaced it.

**Fix.** A policy's entry only ends the certificate if that policy has a grant from after its signing, which the row does not have. In a merge, a successor outranks the certificate that it blocked.

**Not chosen.** Leaving the row's date alone: any entry for that certificate would then pass for a change of groups, even a revocation by 0.2.0. Signing anew at each run would not cover `join`, and would renew every tunnel under a tool that sets groups each time.

**What that left,** found by a tester, a model (`v-fleet-returning-ledger-strips-a-hosts-groups`): the successor was renewed with only the groups that both commands gave, which can be none.
If the other row has the later command, its certificate now stays, and is renewed. The successor still wins if it lacks a subnet or an address, which that command did not give back.

**Tests.** `TestALostChangeOfGroupsRevokesNoHostWhoseRowHasChangedSince` and `TestTheLaterOfTwoCopiesCommandsDecidesAHostsGroups`.
