# The night's tail

**Problem.** With [budgets](trunks.md) a night still took 1.66 to 1.84 times its limit. Caches took 2.8 to 3.2, or 1.9 to 2.7 striped. Dozens of jobs stalled for 3 s, and the slowest calls took 0.8 s. The table had only sums.
So `lanelab night --keep-logs` now saves a trace, which `experiments/night/digest.py` boils down. Figures marked *real* are of 900 daemons on a quiet 32-vCPU EPYC VM. *Starved* ones are of 150 daemons on four shared cores, where stalls are easy to catch.
