# The steps for admitting a host again failed once its old CA had expired

**Found by** the `ops4` tester, a model: `ops4-readmission-stops-at-expired-ca`.

**How it showed.** `block $(hosts)` failed on that host with "no CA is valid", so `update $host` never ran.

**Cause.** A revoked host misses each change of CA, and `block` sends it none.

**Fix.** `block` leaves that host out, and `update` then gives it everything.

**A failed attempt** put `update $host` first. Where SSH goes by the overlay, that host is out of reach until the others have the shorter list, so it stayed out (`vguard4-readmission-never-unblocks`, from another model).

**Test.** A test of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestARefusedJoinSaysWhyAndChangesNothing` holds the lesson.
