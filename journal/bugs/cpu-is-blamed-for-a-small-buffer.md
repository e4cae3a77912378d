# The verdict blamed CPU alone for a small TCP buffer

**Found by** a model that [tried the product as a newcomer](../checks/newcomer-check.md).

**How it showed.** With a send buffer of 8 KiB, the verdict was only "short of CPU".

**Cause.** Buffers were never named on a short path with a starved daemon, since larger ones would only lengthen its queue. That holds for megabytes, but not for a buffer of a few packets.

**Fix** (`doctor/cause.go`). A buffer under 256 KiB that accounts for the rate is named, and so is the CPU. The threshold is by reasoning, and the case was not rerun on real daemons.

**Test.** `TestASmallBufferIsNamedBesideCPU`, with that run's figures.
