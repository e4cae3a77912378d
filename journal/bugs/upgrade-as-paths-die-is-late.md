# Open: a receiver that is upgraded as seven paths of eight die can stall a stream for over 3 s

**Found by** CI, at 024fc0c3: `TestUpgradeAsPathsDie`, seed 850909077, with a stall of 3.9 s.

**How it shows.** The new process moved its lane 3.7 s after it took over, and the sender 0.6 s after that.

**How often.** With 50 copies on 16 cores, 3eac1156 failed 11 of 200, at 3.0 to 3.5 s. The same run of 024fc0c3 was cut short, after three failures of up to 4.2 s. So it is older than the latest fixes, but they may have made it worse.

**Not traced,** and no fix has been tried. The test is unchanged, so it can fail CI.
