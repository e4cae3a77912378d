# A new CA's last step was skipped if tidying up failed

**Found by** CI: a test of the scripts, "A new CA/rm.14", in every run.

**How it showed.** When the removal of the spare copy of the new CA failed, hosts went on trusting the old CA. Run again, the script refused them for trusting other CAs.

**Cause.** That removal came between retiring `next` and the last `update`. With `next` gone, a second run begins another CA. That had hidden the gap, until the script learnt to check what hosts trust.

**Fix.** The last `update` runs whether or not the removal worked, and the script fails if either did.

**Rejected.** Retiring `next` after the last `update`. An operator who finished with `update HOST` would leave it behind, and next year's run would make no new CA.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestANewCAStopsForEachHostThatItCannotReach` holds the lesson.
