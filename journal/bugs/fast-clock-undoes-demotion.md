# A fast clock at the authority undid a demotion

**Found by** a tester, a model. Script: `t3-fast-clock-undoes-demotion`.

**How it showed.** After 8 s with a clock 100 days ahead, a demoted host's admin certificate was good again. Hosts were offered only certificates that had not begun.

**Cause.** A renewal forgot lapsed certificates with their marks, and none was due for one that begins in the future.

**Fix.** A row keeps its last six blocked certificates and its last six others, whatever the time. One that has not begun is renewed. The unit starts after `time-sync.target`.

**Tried or considered.** Keeping only the blocked ones, as the tester proposed, would hide a valid certificate from a later demotion.

**Cost.** A name that a host has left stays taken for six more renewals.

**Test.** `TestAFastClockUndoesNoDemotion`.
