# Paths that work again are sometimes regained slowly

> **Open: the wrong path or link is used.** About one time in a hundred, a pair takes over 4.5 s to fill paths again after most of them were dead.

## How it showed

`simbench recovery` has seven of eight paths of 20 Mbit/s die for 3.5 s. `TestPathsThatWorkAgainAreSoonUsed` asked for 95% of the ideal 4.5 s after they return, on seeds 1 to 7.
A change in the order of timers that are due at one instant made seed 3 give 88%. Of 48 seeds, 3 missed with that change (87 to 90%), and 3 or 4 without it (down to 25%). So the seven had passed by luck.

## Cause

A dead spare is held down for 2 s, and probed again. If that still fails, one later answer ends its second hold-down at once, but only if both verdicts were "silent".
In an outage so many probes are lost that "silent" needs a longer run of them than "lossy" does. So 53 of 66 candidates were called lossy, though they had answered nothing, and sat out 4 s.

A spare that has answered nothing since it was last silent is now silent again. Of seeds 1 to 96, six missed before (45 to 88%), and one does now.

## What is left

On seed 13 the candidates are not held down, but take 3 s to count as stable and a second more to earn their record, at the rate of trains that one path's data pays for. It gets 61%, where it got 83.

Two tries did not help. Four times as many probe trains for 10 s after a failure, before the cure: 8 of 96 seeds missed. Calling any spare silent whose losses are one unbroken run: the same one seed.

## The test

It requires seeds 1 to 7, as it always did, and reports seed 13. `TestASpareThatNeverAnsweredIsNotHeldDownAsLossy` has the cause.
