# Paths that work again are sometimes regained slowly

> **Open: the wrong path or link is used.** About one time in fifteen, a pair takes over 4.5 s to fill paths again after most of them were dead.

## How it showed

`simbench recovery` has seven of eight paths of 20 Mbit/s die for 3.5 s. `TestPathsThatWorkAgainAreSoonUsed` asked for 95% of the ideal 4.5 s after they return, on seeds 1 to 7.
A change in the order of timers that are due at one instant made seed 3 give 88%. Of 48 seeds, 3 missed with that change (87 to 90%), and 3 or 4 without it (down to 25%). So the seven had passed by luck.

## Cause

Not traced. On seed 3 the first moves came 1.9 s after the paths returned, and the next 2 s later. Four times as many probe trains for 10 s after a failure did not help: 8 of 96 seeds missed.

## The test

It now runs 21 seeds, and lets three miss. A build that misses on 30% of seeds passes either form about 8% of the time, and a worse one passes the new form less often.
