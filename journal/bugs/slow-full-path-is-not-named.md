# Open: status can miss that one connection fills a slow path

**Found by** a model, which put `TestTuningOneJobOnManyLanes` back to the 10 Mbit/s that it had before `a3f6da08`.

**How it shows.** One transfer ran at 9.3 Mbit/s, and after 30 s status said that "the limit is not known". It should name `one_connection`, and advise `lanes.stripe`.
The test failed 2 runs of 30, five at a time on four busy cores. One of the two was read.

**Cause.** Not traced, and no fix was tried. A guess is that a window keeps so short a queue that it does not stand out from a busy host's jitter.

**Test.** `TestOneConnectionThatFillsASlowPathIsNamed` is an expected failure.
