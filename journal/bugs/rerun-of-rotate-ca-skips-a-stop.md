# `rotate-ca --force`, run again, passed a stop that nobody had seen

**Found by** a tester, which is a model. Scripts: `t3-rerun-of-rotate-ca-skips-a-stop`.

**How it showed.** A run that was forced past the first stop was interrupted. The same command then retired the old CA, and cut a Nebula host off.

**Cause.** The flag passed whichever stop its run met first.

**Fix.** The database notes when the second stop has been shown. A run that begins in that stage passes it only then.

**Tried or considered.** Letting the flag pass only stops that were shown would break `rotate-ca --force` in one go, which 0.2.0 allows.

**Test.** `TestAnInterruptedRunIsNotForcedPastAnUnseenStop`.
